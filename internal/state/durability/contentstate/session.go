package contentstate

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// SessionCaller identifies the session that a command belongs to and the publisher that sent it.
type SessionCaller struct{ SessionID, PublisherID uint64 }

// ScanSessions calls visit for each open session.
func ScanSessions(reader kv.Reader, visit func(sessionID uint64, session *pb.ProtectSession) error) error {
	return kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixSession), func(key, value []byte) error {
		session := &pb.ProtectSession{}
		if err := proto.Unmarshal(value, session); err != nil {
			return fmt.Errorf("decode session %016x: %w", keyspace.DecodeNumber(key, 0), err)
		}
		return visit(keyspace.DecodeNumber(key, 0), session)
	})
}

// getSession returns the caller's open session, or a new one that is not stored yet. An ended
// session never reopens: its writer would report as saved the files whose first extents were dropped.
func getSession(reader kv.Reader, caller SessionCaller) (*pb.ProtectSession, error) {
	if caller.SessionID == 0 {
		return nil, errcode.New(errcode.Invalid, "session_id is 0")
	}
	session := &pb.ProtectSession{}
	found, err := kv.GetMessage(reader, keyspace.EncodeKey(keyspace.PrefixSession, caller.SessionID), session)
	if err != nil {
		return nil, err
	}
	if found {
		if session.PublisherId != caller.PublisherID {
			return nil, errcode.New(errcode.Denied, "protect session %016x belongs to another publisher", caller.SessionID)
		}
		return session, nil
	}
	_, ended, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixEndedSession, caller.SessionID))
	if err != nil {
		return nil, err
	}
	if ended {
		return nil, errcode.New(errcode.Conflict, "protect session %016x has ended or expired; run protect again to save the remaining files", caller.SessionID)
	}
	return &pb.ProtectSession{PublisherId: caller.PublisherID}, nil
}

// saveSession stores session and postpones its expiry.
func (t *Transaction) saveSession(caller SessionCaller, session *pb.ProtectSession) error {
	session.RenewalIndex = t.Entry.Index
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixSession, caller.SessionID), session)
}

func (t *Transaction) RenewSession(caller SessionCaller) error {
	session, err := getSession(t.Tx, caller)
	if err != nil {
		return err
	}
	return t.saveSession(caller, session)
}

// EndSession drops the extents of incomplete files, and deletes the session's stripes that are
// reserved or have no reference left.
func (t *Transaction) EndSession(caller SessionCaller, command *pb.EndSessionCommand) error {
	session, err := &pb.ProtectSession{}, error(nil)
	if command.ExpiredRenewalIndex != 0 {
		_, err = kv.GetMessage(t.Tx, keyspace.EncodeKey(keyspace.PrefixSession, caller.SessionID), session)
		if err != nil || session.RenewalIndex != command.ExpiredRenewalIndex {
			return err
		}
	} else if session, err = getSession(t.Tx, caller); errcode.Get(err) == errcode.Conflict {
		return nil
	} else if err != nil {
		return err
	}
	references := referenceChanges{}
	if err := t.dropPartialExtents(keyspace.EncodeKey(keyspace.PrefixPartialExtent, caller.SessionID), references); err != nil {
		return err
	}
	err = kv.ScanPrefix(t.Tx, keyspace.EncodeKey(keyspace.PrefixSessionStripe, caller.SessionID), func(key, _ []byte) error {
		references[keyspace.DecodeNumber(key, 1)] += 0
		return t.DeleteKey(key)
	})
	if err != nil {
		return err
	}
	if err := t.applyReferenceChanges(references); err != nil {
		return err
	}
	for _, prefix := range []byte{keyspace.PrefixRequest, keyspace.PrefixPartialFile} {
		if err := t.DeletePrefix(keyspace.EncodeKey(prefix, caller.SessionID)); err != nil {
			return err
		}
	}
	if err := t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSession, caller.SessionID)); err != nil {
		return err
	}
	if collectionID := session.UnreferencedCollectionId; collectionID != 0 {
		if err := t.scheduleSweep(collectionID, t.Entry.TimeNanos+int64(ResumptionPeriod)); err != nil {
			return err
		}
	}
	var endTime []byte
	if t.Entry.Version >= version.V2 {
		endTime = keyspace.AppendNumbers(nil, uint64(t.Entry.TimeNanos))
	}
	return t.SetValue(keyspace.EncodeKey(keyspace.PrefixEndedSession, caller.SessionID), endTime)
}

// getSessionEnd returns the time at which a session ended under version 2, or 0.
func getSessionEnd(reader kv.Reader, sessionID uint64) (int64, error) {
	value, _, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixEndedSession, sessionID))
	if len(value) == 0 {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}
