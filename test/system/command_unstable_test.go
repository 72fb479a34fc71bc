package system

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
)

const exitChanged = 5

func init() { registerAction("protect a changing file", 2, buildChangingFileProtect) }

// startWriter rewrites a file until stop is called. It keeps the file open, so the agent gets no lease.
func (w *world) startWriter(collection, leaf string) (stop func()) {
	const writeInterval = 5 * time.Millisecond
	file, err := os.OpenFile(filepath.Join(w.getRoot(collection), leaf), os.O_WRONLY|os.O_TRUNC, 0)
	require.NoError(w.t, err)
	w.recordEvent("  %s:%s keeps changing", collection, leaf)
	stopped, done, id := make(chan struct{}), make(chan struct{}), w.allocateID()
	go func() {
		defer close(done)
		for count := 0; ; count++ {
			// The size changes too, because the file's times do not follow virtual time.
			_, _ = file.WriteAt(fmt.Appendf(nil, "%d %d %*s", id, count, count, ""), 0) // A failure leaves the file stable.
			select {
			case <-stopped:
				return
			case <-time.After(writeInterval):
			}
		}
	}()
	return func() {
		close(stopped)
		<-done
		require.NoError(w.t, file.Close())
	}
}

// buildChangingFileProtect runs no fault's second command on the changing file, whose versions the model lacks.
func buildChangingFileProtect(w *world) *operation {
	collection, leaf := w.chooseCollection(), chooseOne(w, "a/f2", "b/f2")
	owner := w.getOwner(collection)
	if w.state.requireOwner(owner, collection) != mustSucceed || !w.state.isScanned(collection) {
		return nil
	}
	w.writeLeaf(collection, leaf, fmt.Sprint("file", w.allocateID()))
	o := w.newProtect(owner, collection, "")
	applyProtect := o.apply
	o.changedLeaf, o.finish = leaf, w.startWriter(collection, leaf)
	w.trees[collection][leaf] = unknown
	o.apply = func(s state) verdict { return max(mayFail, applyProtect(s)) }
	w.runOperation(o, "")
	if ids := w.state.listSnapshots(collection); len(ids) > 0 {
		snapshot := newPathFact(kindSnapshot, collection, ids[len(ids)-1])
		if w.snapshotEntries[snapshot][leaf].Unstable {
			result, _ := w.runQuery(w.getProfile(owner), "fetch", collection+":"+leaf, w.allocatePath("output"), "--snapshot", snapshot.path)
			w.requireThat(o.result.ExitCode != 0 && result.ExitCode == exitChanged && !w.completeSnapshots[snapshot],
				"%s is unstable in %v, but its protect and fetch exit with %d and %d, or it is complete", leaf, snapshot, o.result.ExitCode, result.ExitCode)
			w.recordEvent("  %s is unstable in snapshot %s", leaf, snapshot.path)
		}
	}
	w.writeLeaf(collection, leaf, fmt.Sprint("file", w.allocateID()))
	if w.drawChance(50) {
		w.runOperation(w.newPrune(owner, collection, 1), "")
	}
	return w.newProtect(owner, collection, "")
}
