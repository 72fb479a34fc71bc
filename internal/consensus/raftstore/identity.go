package raftstore

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// The format version of the keys, values and snapshots of this package is a federation version. The
// identity record has the highest that the store may contain, and an older release refuses to open it.

func (s *Store) loadIdentity() error {
	s.formatVersion.Store(version.V1)
	value, found, err := getValue(s.log, identityKey)
	if !found {
		return err
	}
	if len(value) != 12 || binary.BigEndian.Uint32(value) > version.Supported {
		return errcode.New(errcode.Invalid, "the identity record %x has a newer format than version %d; upgrade fedstore",
			value, version.Supported)
	}
	s.formatVersion.Store(binary.BigEndian.Uint32(value))
	s.RaftID = binary.BigEndian.Uint64(value[4:])
	return nil
}

// checkSiteID refuses the store of another site ID, unless it has never received a group. A site that is
// admitted again after a restore has such a store, and a new ID.
func (s *Store) checkSiteID() error {
	siteID := protocol.GetSiteID(s.RaftID)
	if s.RaftID == 0 || siteID == s.options.SiteID {
		return nil
	}
	for _, database := range append([]*pebble.DB{s.log}, s.states[:]...) {
		iterator, err := database.NewIter(&pebble.IterOptions{UpperBound: makePrefix(MaxGroupCount, 0)})
		if err != nil {
			return err
		}
		hasGroup := iterator.First()
		if err := iterator.Close(); err != nil {
			return err
		}
		if hasGroup {
			return errcode.New(errcode.Invalid, "it belongs to site ID %d, not %d; if this site has been admitted again, "+
				"run 'fedstore core reset'", siteID, s.options.SiteID)
		}
	}
	s.RaftID = 0
	return nil
}

func (s *Store) saveIdentity(formatVersion uint32) error {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, formatVersion), s.RaftID)
	if err := s.log.Set(identityKey, value, pebble.Sync); err != nil {
		return err
	}
	s.formatVersion.Store(formatVersion)
	return nil
}

// DrawRaftID returns a Raft ID that this site has not used before.
func (s *Store) DrawRaftID() uint64 {
	var incarnation [4]byte
	rand.Read(incarnation[:])
	return protocol.MakeRaftID(s.options.SiteID, binary.BigEndian.Uint32(incarnation[:]))
}

// SaveRaftID durably records the identity of a new store.
func (s *Store) SaveRaftID(raftID uint64) error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	s.RaftID = raftID
	return s.saveIdentity(s.GetFormatVersion())
}

// GetFormatVersion returns the lowest federation version whose release opens the store.
func (s *Store) GetFormatVersion() uint32 { return s.formatVersion.Load() }

// RaiseFormatVersion durably makes GetFormatVersion at least formatVersion.
func (s *Store) RaiseFormatVersion(formatVersion uint32) error {
	if s.GetFormatVersion() >= formatVersion {
		return nil
	}
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	return s.saveIdentity(max(formatVersion, s.GetFormatVersion()))
}
