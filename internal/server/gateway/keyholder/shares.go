package keyholder

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

const (
	sharesFileName      = "key-shares"
	sharesFormatVersion = 1
)

// heldShare is a share that is on disk and matches its epoch's commitments.
type heldShare struct {
	stored *pb.StoredKeyShare
	share  *threshold.Share
}

func (h *heldShare) getEpoch() uint64 { return h.stored.GetEpoch().GetEpoch() }

// shareStore holds the share of the current epoch and of the open attempt. One goroutine changes
// it, and any number read it.
type shareStore struct {
	state *statedir.Store
	held  atomic.Pointer[[]*heldShare]
	// current is the newest epoch known to have been activated, or nil.
	current atomic.Pointer[pb.KeyEpoch]
}

// loadShares drops a corrupt share, which a resharing then replaces. Any other failure is an error,
// so that a share that may still be readable is never overwritten.
func loadShares(state *statedir.Store, logger *slog.Logger) (*shareStore, error) {
	data, err := state.Read(sharesFileName)
	if errcode.Get(err) == errcode.Corrupt {
		logger.Error("key shares are corrupt on every metadata disk", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read key shares: %w", err)
	}
	file := new(pb.StoredKeyShares)
	if err := proto.Unmarshal(data, file); err != nil {
		return nil, fmt.Errorf("decode state file %q: %w", sharesFileName, err)
	}
	if file.GetFormatVersion() > sharesFormatVersion {
		return nil, fmt.Errorf("state file %q has format version %d, expected at most %d", sharesFileName, file.GetFormatVersion(), sharesFormatVersion)
	}
	var held []*heldShare
	for _, stored := range file.GetShares() {
		share, err := threshold.ParseShare(stored)
		if err != nil {
			logger.Error("ignoring an invalid key share", "error", err)
			continue
		}
		held = append(held, &heldShare{stored, share})
	}
	store := &shareStore{state: state}
	store.held.Store(&held)
	return store, nil
}

// getShare returns the share of epoch, or nil.
func (s *shareStore) getShare(epoch uint64) *heldShare {
	for _, held := range *s.held.Load() {
		if held.getEpoch() == epoch {
			return held
		}
	}
	return nil
}

func (s *shareStore) getNewestEpoch() (epoch uint64) {
	for _, held := range *s.held.Load() {
		epoch = max(epoch, held.getEpoch())
	}
	return epoch
}

// addShare succeeds only once the share is on two disks, since the site then confirms it.
func (s *shareStore) addShare(stored *pb.StoredKeyShare) error {
	share, err := threshold.ParseShare(stored)
	if err != nil {
		return err
	}
	return s.writeShares(append(slices.Clone(*s.held.Load()), &heldShare{stored, share}), s.state.WriteMirrored)
}

// retainShares erases the shares that state makes obsolete, and records the activation of the
// current one.
func (s *shareStore) retainShares(state *pb.KeyState) error {
	current, previous := state.GetCurrent(), *s.held.Load()
	var retained []*heldShare
	for _, held := range previous {
		switch epoch := held.getEpoch(); {
		case epoch == current.GetEpoch() && held.stored.GetEpoch().GetActivatedNs() != current.GetActivatedNs():
			activated := proto.CloneOf(held.stored)
			activated.Epoch.ActivatedNs = current.GetActivatedNs()
			retained = append(retained, &heldShare{activated, held.share})
		case epoch == current.GetEpoch(), epoch == state.GetAttempt().GetEpoch(), keyepoch.IsAdoptable(state, epoch):
			retained = append(retained, held)
		}
	}
	if slices.Equal(retained, previous) {
		return nil
	}
	return s.writeShares(retained, s.state.Write)
}

// findLostEpoch returns an epoch whose activation the site has seen and a restore has lost, or nil.
func (s *shareStore) findLostEpoch(state *pb.KeyState) *pb.KeyEpoch {
	for _, held := range *s.held.Load() {
		if epoch := held.stored.GetEpoch(); epoch.GetActivatedNs() != 0 && keyepoch.IsAdoptable(state, epoch.GetEpoch()) {
			return epoch
		}
	}
	return nil
}

func (s *shareStore) writeShares(held []*heldShare, write func(name string, data []byte) error) error {
	file := &pb.StoredKeyShares{FormatVersion: sharesFormatVersion}
	for _, share := range held {
		file.Shares = append(file.Shares, share.stored)
	}
	data, err := proto.Marshal(file)
	if err != nil {
		return err
	}
	if err := write(sharesFileName, data); err != nil {
		return fmt.Errorf("write key shares: %w", err)
	}
	s.held.Store(&held)
	return nil
}
