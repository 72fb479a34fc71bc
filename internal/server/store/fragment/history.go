package fragment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

const (
	historyStateName = "history"
	// historyLookahead log indexes or stripe IDs pass between two writes of the state file.
	historyLookahead = 1 << 20
)

// historyState names the restored history that the store follows. It is zero before the first restore.
type historyState struct {
	FirstIndex uint64 `json:"first_index"`
	// LastIndex bounds every generation and stripe ID that the store has acted on.
	LastIndex uint64 `json:"last_index"`
}

// HistoryGuard keeps a store from changing its disks for a restored history that could repeat the
// stripe IDs and generations of an earlier one. That takes a restore which reached no node of the earlier.
type HistoryGuard struct {
	files *statedir.Store
	mutex sync.Mutex
	state historyState
	// warning is set while the core reports a history that the store refuses.
	warning atomic.Pointer[pb.Warning]
}

func loadHistoryGuard(files *statedir.Store, logger *slog.Logger) *HistoryGuard {
	guard := &HistoryGuard{files: files}
	encoded, err := files.Read(historyStateName)
	if err == nil {
		err = json.Unmarshal(encoded, &guard.state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("the record of the last restore is unreadable; following the core's history", "error", err)
	}
	return guard
}

// checkHistory requires g.mutex.
func (g *HistoryGuard) checkHistory(firstIndex uint64) error {
	if firstIndex == g.state.FirstIndex || firstIndex > g.state.LastIndex {
		return nil
	}
	return errcode.New(errcode.Unavailable,
		"the metadata's history starts at log index %d, but the store has followed another up to index %d and "+
			"changes no fragment; repeat `core restore` with --after-index %[2]d", firstIndex, g.state.LastIndex)
}

// followHistory returns nil once the store may act on usedIndex, a log index or stripe ID of the
// history that starts at firstIndex.
func (g *HistoryGuard) followHistory(firstIndex, usedIndex uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.checkHistory(firstIndex); err != nil || firstIndex == 0 || usedIndex <= g.state.LastIndex {
		return err
	}
	next := historyState{FirstIndex: firstIndex, LastIndex: usedIndex + historyLookahead}
	encoded, err := json.Marshal(next)
	if err == nil {
		err = g.files.Write(historyStateName, encoded)
	}
	if err != nil {
		return fmt.Errorf("record the history that starts at log index %d: %w", firstIndex, err)
	}
	g.state = next
	return nil
}

// UpdateWarning takes the first index that a core has reported, which is 0 if the core is older.
func (g *HistoryGuard) UpdateWarning(firstIndex uint64) {
	// The heartbeat must not wait for a write of the state file.
	if !g.mutex.TryLock() {
		return
	}
	defer g.mutex.Unlock()
	var warning *pb.Warning
	if err := g.checkHistory(firstIndex); err != nil && firstIndex != 0 {
		warning = &pb.Warning{Kind: "history_overlap", Message: err.Error(), IsCritical: true}
	}
	g.warning.Store(warning)
}

func (g *HistoryGuard) listWarnings() []*pb.Warning {
	if warning := g.warning.Load(); warning != nil {
		return []*pb.Warning{warning}
	}
	return nil
}
