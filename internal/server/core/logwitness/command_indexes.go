package logwitness

import (
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// CommandIndexes has the log index of the last command that this process has applied to each witnessed group, or 0.
// Unlike the applied index, it does not rise in an election.
type CommandIndexes [witnessedGroupCount]atomic.Uint64

// TrackCommands replaces elements of machines by functions that also update the result.
func TrackCommands(machines []kv.ApplyFunc) *CommandIndexes {
	indexes := &CommandIndexes{}
	for group, apply := range machines[:witnessedGroupCount] {
		machines[group] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
			indexes[group].Store(entry.Index)
			return apply(tx, entry)
		}
	}
	return indexes
}
