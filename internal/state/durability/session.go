package durability

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// sessionCaller identifies the session that a command belongs to and the publisher that sent it.
type sessionCaller struct{ sessionID, publisherID uint64 }

// ScanSessions calls visit for each open session.
func ScanSessions(reader kv.Reader, visit func(sessionID uint64, session *pb.ProtectSession) error) error {
	return kv.ScanPrefix(reader, encodeKey(prefixSession), func(key, value []byte) error {
		session := &pb.ProtectSession{}
		if err := proto.Unmarshal(value, session); err != nil {
			return fmt.Errorf("decode session %016x: %w", decodeNumber(key, 0), err)
		}
		return visit(decodeNumber(key, 0), session)
	})
}

// getSession returns the caller's open session, or a new one that is not stored yet. An ended
// session never reopens: its writer would report as saved the files whose first extents were dropped.
func getSession(reader kv.Reader, caller sessionCaller) (*pb.ProtectSession, error) {
	if caller.sessionID == 0 {
		return nil, errcode.New(errcode.Invalid, "session_id is 0")
	}
	session := &pb.ProtectSession{}
	found, err := kv.GetMessage(reader, encodeKey(prefixSession, caller.sessionID), session)
	if err != nil {
		return nil, err
	}
	if found {
		if session.PublisherId != caller.publisherID {
			return nil, errcode.New(errcode.Denied, "protect session %016x belongs to another publisher", caller.sessionID)
		}
		return session, nil
	}
	_, ended, err := reader.Get(encodeKey(prefixEndedSession, caller.sessionID))
	if err != nil {
		return nil, err
	}
	if ended {
		return nil, errcode.New(errcode.Conflict, "protect session %016x has ended or expired; run protect again to save the remaining files", caller.sessionID)
	}
	return &pb.ProtectSession{PublisherId: caller.publisherID}, nil
}

// saveSession stores session and postpones its expiry.
func (t *transaction) saveSession(caller sessionCaller, session *pb.ProtectSession) error {
	session.RenewalIndex = t.entry.Index
	return t.setMessage(encodeKey(prefixSession, caller.sessionID), session)
}

func (t *transaction) renewSession(caller sessionCaller) error {
	session, err := getSession(t.tx, caller)
	if err != nil {
		return err
	}
	return t.saveSession(caller, session)
}

// endSession drops the extents of incomplete files, and deletes the session's stripes that are
// reserved or have no reference left.
func (t *transaction) endSession(caller sessionCaller, command *pb.EndSessionCommand) error {
	session, err := &pb.ProtectSession{}, error(nil)
	if command.ExpiredRenewalIndex != 0 {
		_, err = kv.GetMessage(t.tx, encodeKey(prefixSession, caller.sessionID), session)
		if err != nil || session.RenewalIndex != command.ExpiredRenewalIndex {
			return err
		}
	} else if session, err = getSession(t.tx, caller); errcode.Get(err) == errcode.Conflict {
		return nil
	} else if err != nil {
		return err
	}
	references := referenceChanges{}
	if err := t.dropPartialExtents(encodeKey(prefixPartialExtent, caller.sessionID), references); err != nil {
		return err
	}
	err = kv.ScanPrefix(t.tx, encodeKey(prefixSessionStripe, caller.sessionID), func(key, _ []byte) error {
		references[decodeNumber(key, 1)] += 0
		return t.deleteKey(key)
	})
	if err != nil {
		return err
	}
	if err := t.applyReferenceChanges(references); err != nil {
		return err
	}
	for _, prefix := range []byte{prefixRequest, prefixPartialFile} {
		if err := t.deletePrefix(encodeKey(prefix, caller.sessionID)); err != nil {
			return err
		}
	}
	if err := t.deleteKey(encodeKey(prefixSession, caller.sessionID)); err != nil {
		return err
	}
	if collectionID := session.UnreferencedCollectionId; collectionID != 0 {
		if err := t.scheduleSweep(collectionID, t.entry.TimeNanos+int64(ResumptionPeriod)); err != nil {
			return err
		}
	}
	var endTime []byte
	if t.entry.Version >= version.V2 {
		endTime = appendNumbers(nil, uint64(t.entry.TimeNanos))
	}
	return t.setValue(encodeKey(prefixEndedSession, caller.sessionID), endTime)
}

// getSessionEnd returns the time at which a session ended under version 2, or 0.
func getSessionEnd(reader kv.Reader, sessionID uint64) (int64, error) {
	value, _, err := reader.Get(encodeKey(prefixEndedSession, sessionID))
	if len(value) == 0 {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}
