package keyholder

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

const (
	sharesFileName      = statedir.KeySharesName
	sharesFormatVersion = 1
)

// heldShare is a share that is on disk and matches its epoch's commitments.
type heldShare struct {
	stored *pb.StoredKeyShare
	share  *threshold.Share
}

func (h *heldShare) getEpoch() uint64 { return h.stored.GetEpoch().GetEpoch() }

// shareSet is an immutable list of shares.
type shareSet struct {
	shares      []*heldShare
	changeCount uint64
	// replaced is closed when another set replaces this one.
	replaced chan struct{}
}

// shareStore holds the site's shares of all keys. It is safe for concurrent use.
type shareStore struct {
	state    *statedir.Store
	logger   *slog.Logger
	loadTime time.Time
	held     atomic.Pointer[shareSet]
	// keyState is the newest state that the holder has acted on, or nil.
	keyState atomic.Pointer[pb.KeyState]

	// mutex serializes changes, and guards the fields below.
	mutex sync.Mutex
	// fileData is the content of the file that has the shares of held.
	fileData []byte
	// verificationTime is the start of the last read that found fileData.
	verificationTime time.Time
	// hasWriteFailed makes the holder prove nothing until it can write to two disks again.
	hasWriteFailed bool
}

// loadShares drops a corrupt share, which a resharing then replaces. Any other failure is an error,
// so that a share that may still be readable is never overwritten.
func loadShares(state *statedir.Store, logger *slog.Logger) (_ *shareStore, err error) {
	s := &shareStore{state: state, logger: logger, loadTime: time.Now()}
	if s.fileData, err = s.readFile(); err != nil {
		return nil, err
	}
	shares, err := s.parseFile(s.fileData)
	s.held.Store(&shareSet{shares: shares, changeCount: 1, replaced: make(chan struct{})})
	return s, err
}

func (s *shareStore) readFile() ([]byte, error) {
	data, err := s.state.Read(sharesFileName)
	if errcode.Get(err) == errcode.Corrupt {
		s.logger.Error("key shares are corrupt on every metadata disk", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read key shares: %w", err)
	}
	return data, nil
}

func (s *shareStore) parseFile(data []byte) (shares []*heldShare, _ error) {
	file := new(pb.StoredKeyShares)
	if err := proto.Unmarshal(data, file); err != nil {
		return nil, fmt.Errorf("decode state file %q: %w", sharesFileName, err)
	}
	if file.GetFormatVersion() > sharesFormatVersion {
		return nil, fmt.Errorf("state file %q has format version %d, expected at most %d", sharesFileName, file.GetFormatVersion(), sharesFormatVersion)
	}
	for _, stored := range file.GetShares() {
		share, err := threshold.ParseShare(stored)
		if err != nil {
			s.logger.Error("ignoring an invalid key share", "error", err)
			continue
		}
		shares = append(shares, &heldShare{stored, share})
	}
	return shares, nil
}

// verifyFile returns the shares once a read that began after readAfter has found them on the disks. If the
// file has changed under the process, it is written again with the shares of both.
func (s *shareStore) verifyFile(readAfter time.Time) (*shareSet, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.verificationTime.After(readAfter) && !s.hasWriteFailed {
		return s.held.Load(), nil
	}
	start := time.Now()
	data, err := s.readFile()
	if err != nil {
		return nil, err
	}
	if bytes.Equal(data, s.fileData) && !s.hasWriteFailed {
		s.verificationTime = start
		return s.held.Load(), nil
	}
	shares, err := s.parseFile(data)
	if err != nil {
		return nil, err
	}
	shares = slices.DeleteFunc(shares, func(share *heldShare) bool { return s.getShare(share.getEpoch()) != nil })
	err = s.writeShares(append(shares, s.listShares()...), s.state.WriteMirrored)
	s.hasWriteFailed = err != nil
	return s.held.Load(), err
}

// listShares returns a slice that the caller must not modify.
func (s *shareStore) listShares() []*heldShare { return s.held.Load().shares }

// getShare returns the share of epoch, or nil.
func (s *shareStore) getShare(epoch uint64) *heldShare {
	for _, held := range s.listShares() {
		if held.getEpoch() == epoch {
			return held
		}
	}
	return nil
}

// getStoredShare returns the share of epoch, or nil.
func (s *shareStore) getStoredShare(epoch *pb.KeyEpoch) *pb.StoredKeyShare {
	if held := s.getShare(epoch.GetEpoch()); held != nil {
		return held.stored
	}
	return nil
}

// getNewestEpoch omits the epochs for which isAbandoned is true.
func (s *shareStore) getNewestEpoch(isAbandoned func(epoch uint64) bool) (epoch uint64) {
	for _, held := range s.listShares() {
		if !isAbandoned(held.getEpoch()) {
			epoch = max(epoch, held.getEpoch())
		}
	}
	return epoch
}

// addShare succeeds only once the share is on two disks, since the site then confirms it.
func (s *shareStore) addShare(stored *pb.StoredKeyShare) error {
	share, err := threshold.ParseShare(stored)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err = s.writeShares(append(slices.Clone(s.listShares()), &heldShare{stored, share}), s.state.WriteMirrored)
	s.hasWriteFailed = err != nil
	return err
}

// updateShares replaces each share with the result of update, and erases it if that is nil.
func (s *shareStore) updateShares(update func(*heldShare) *heldShare) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var retained []*heldShare
	for _, held := range s.listShares() {
		if updated := update(held); updated != nil {
			retained = append(retained, updated)
		}
	}
	if slices.Equal(retained, s.listShares()) {
		return nil
	}
	return s.writeShares(retained, s.state.Write)
}

// recordOutcomes records the activation of current shares, and erases those of abandoned attempts.
func (s *shareStore) recordOutcomes(state *pb.KeyState) error {
	keys := keyepoch.ListKeys(state)
	return s.updateShares(func(held *heldShare) *heldShare {
		epoch := held.stored.GetEpoch()
		switch current := keys.Find(epoch.GetKeyId()); {
		case epoch.GetEpoch() == current.GetEpoch() && epoch.GetActivatedNs() != current.GetActivatedNs():
			activated := proto.CloneOf(held.stored)
			activated.Epoch.ActivatedNs = current.GetActivatedNs()
			return &heldShare{activated, held.share}
		case epoch.GetEpoch() > max(current.GetEpoch(), state.GetRestoredEpoch()) &&
			epoch.GetEpoch() <= state.GetLastEpoch() &&
			epoch.GetEpoch() != state.GetAttempt().GetEpoch() && epoch.GetActivatedNs() == 0:
			return nil
		default:
			return held
		}
	})
}

// findLostEpoch returns an epoch whose activation the site has seen and a restore has lost, or nil.
func (s *shareStore) findLostEpoch(state *pb.KeyState) *pb.KeyEpoch {
	for _, held := range s.listShares() {
		if epoch := held.stored.GetEpoch(); epoch.GetActivatedNs() != 0 && keyepoch.IsAdoptable(state, epoch) {
			return epoch
		}
	}
	return nil
}

// writeShares requires s.mutex.
func (s *shareStore) writeShares(shares []*heldShare, write func(name string, data []byte) error) error {
	file := &pb.StoredKeyShares{FormatVersion: sharesFormatVersion}
	for _, share := range shares {
		file.Shares = append(file.Shares, share.stored)
	}
	data, err := proto.Marshal(file)
	if err != nil {
		return err
	}
	if err := write(sharesFileName, data); err != nil {
		return fmt.Errorf("write key shares: %w", err)
	}
	previous := s.held.Load()
	s.fileData = data
	s.held.Store(&shareSet{shares: shares, changeCount: previous.changeCount + 1, replaced: make(chan struct{})})
	close(previous.replaced)
	return nil
}
