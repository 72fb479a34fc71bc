package consensus

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

// SourceGroup is the state of one group as a Restorer has sent it.
type SourceGroup struct {
	kv.Reader
	Applied *pb.RaftAppliedState
}

// Restorer supplies the groups of Restore, and adapts them.
type Restorer interface {
	// SendGroup calls send with the chunks of one group of BackUp, or with those that pb.RaftSnapshotHeader.BaseState describes.
	SendGroup(group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error
	// EncodeActivation returns the command that activates a version in the state of the access group.
	EncodeActivation(access kv.Reader) ([]byte, error)
	// AdaptGroup changes tx, which has version.Supported, for the history that starts with entry. It is called for
	// the groups in order. sources is indexed by raftgroup.ID.
	AdaptGroup(group raftgroup.ID, tx kv.Writer, entry kv.LogEntry, sources []SourceGroup) error
}

// Restore fills empty directories from restorer, and starts a new history of version.Supported with this site
// as its only voter. Its indexes lie above those of the restored history, and of the one that has
// knownIndex. Replicas of other histories ignore it until they are reset; empty ones join it. After an error,
// the directories are empty again. They count as empty if they have only the output of an interrupted call.
func Restore(config Config, knownIndex uint64, restorer Restorer) error {
	r := &restoration{Restorer: restorer, machines: config.Machines, knownIndex: knownIndex, start: time.Now()}
	createGroup := func(store *raftstore.Store, group raftgroup.ID, raftID uint64) error {
		r.store = store
		if err := r.installGroup(group, raftID); err != nil || int(group) < len(r.machines)-1 {
			return err
		}
		return r.adaptGroups()
	}
	err := createStore(config, createGroup)
	if errors.Is(err, errUnfinishedStore) {
		if err = discardStore(config); err == nil {
			err = createStore(config, createGroup)
		}
	}
	if err == nil || r.store == nil {
		return err
	}
	return errors.Join(err, discardStore(config))
}

// discardStore deletes the output of a createStore that has not finished.
func discardStore(config Config) error {
	incomplete, err := raftstore.MoveAside(config.getStoreOptions(), ".incomplete-"+time.Now().UTC().Format(suffixLayout))
	for _, root := range incomplete {
		err = errors.Join(err, os.RemoveAll(root))
	}
	return err
}

// restoration is one call of Restore.
type restoration struct {
	Restorer
	machines               []kv.ApplyFunc
	knownIndex, firstIndex uint64
	start                  time.Time
	// store is nil unless the directories were empty.
	store *raftstore.Store
	// sources has the installed groups.
	sources []SourceGroup
}

func (r *restoration) installGroup(group raftgroup.ID, raftID uint64) error {
	receive, stop := pullChunks(func(send func(*pb.RaftSnapshotChunk) error) error { return r.SendGroup(group, send) })
	defer stop()
	first, err := receive()
	if err != nil {
		return err
	}
	header := first.GetHeader()
	if header.GetFormatVersion() > version.Supported || header.GetGroup() != group || header.GetState() == nil {
		return errcode.New(errcode.Invalid, "the backup has group %d in format %d, expected group %d in format %d at most",
			header.GetGroup(), header.GetFormatVersion(), group, version.Supported)
	}
	if r.firstIndex == 0 {
		knownIndex := max(r.knownIndex, header.State.Index)
		if knownIndex > protocol.MaxKnownIndex {
			return errcode.New(errcode.Invalid, "a history cannot follow log index %d; the maximum is %d",
				knownIndex, uint64(protocol.MaxKnownIndex))
		}
		r.firstIndex = protocol.ChooseFirstIndex(knownIndex, rand.Uint64())
	}
	state := protocol.MakeRestoredState(header.State, raftID, r.firstIndex, r.start)
	if group == raftgroup.Access {
		state.HistorySecret = drawHistorySecret()
	}
	snapshot := r.store.BeginSnapshot(group, state)
	defer snapshot.Discard()
	if err := receiveState(snapshot, receive); err != nil {
		return err
	}
	r.sources = append(r.sources, SourceGroup{Applied: header.State})
	if err := snapshot.Install(); err != nil || header.BaseState == nil {
		return err
	}
	return r.replayIncrement(header, state, receive)
}

// pullChunks returns a function that returns each chunk of produce, and then its error or io.EOF.
func pullChunks(
	produce func(send func(*pb.RaftSnapshotChunk) error) error,
) (receive func() (*pb.RaftSnapshotChunk, error), stop func()) {
	var err error
	next, stop := iter.Pull(func(yield func(*pb.RaftSnapshotChunk) bool) {
		err = produce(func(chunk *pb.RaftSnapshotChunk) error {
			if !yield(chunk) {
				return io.ErrClosedPipe
			}
			return nil
		})
	})
	return func() (*pb.RaftSnapshotChunk, error) {
		if chunk, isValid := next(); isValid {
			return chunk, nil
		}
		return nil, cmp.Or(err, io.EOF)
	}, stop
}

func (r *restoration) adaptGroups() error {
	states := make([]*pb.RaftAppliedState, len(r.sources))
	for group := range raftgroup.ID(len(r.sources)) {
		view, err := r.store.OpenView(group)
		if err != nil {
			return err
		}
		defer view.Close()
		r.sources[group].Reader, states[group] = view, view.State
	}
	for group := range raftgroup.ID(len(r.sources)) {
		var adaptError error
		err := r.store.UpdateState(group, func(spaces protocol.Spaces) (state *pb.RaftAppliedState, _ error) {
			state, adaptError = r.adaptGroup(group, spaces, states[group])
			return state, adaptError
		})
		if err != nil {
			return cmp.Or(adaptError, err) // A refusal concerns the whole restore.
		}
	}
	return nil
}

func (r *restoration) adaptGroup(
	group raftgroup.ID, spaces protocol.Spaces, state *pb.RaftAppliedState,
) (_ *pb.RaftAppliedState, err error) {
	// A remembered result could claim a change that AdaptGroup has undone.
	if err := spaces.Requests.DeleteRange(nil, nil); err != nil {
		return nil, err
	}
	var command []byte
	if group == raftgroup.Access {
		if command, err = r.EncodeActivation(spaces.Machine); err != nil {
			return nil, err
		}
	}
	state, err = protocol.ActivateRestoredState(r.machines[group], spaces.Machine, state, version.Supported, command)
	if err != nil {
		return nil, err
	}
	entry := kv.LogEntry{Index: state.Index, TimeNanos: state.TimeNs, Version: version.Supported}
	return state, r.AdaptGroup(group, spaces.Machine, entry, r.sources)
}
