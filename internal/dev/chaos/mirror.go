package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/filetree"
)

const (
	// The user of the site at mirrorRoleIndex is granted the projects of the treeOwners.
	mirrorRoleIndex = 0
	// ownFileName is that of a file that the reader has put into its mirror.
	ownFileName = "notes of the reader"
)

// newMirrorClient keeps one directory equal to the owner's project with 'fetch --mirror', and kills a quarter of the runs.
func (o *treeOwner) newMirrorClient() extendedClient {
	site, outputDirectory := o.sites[mirrorRoleIndex], filepath.Join(o.directory, o.project)
	root := filepath.Join(outputDirectory, o.collection)
	var ownEntry filetree.Entry
	prepare := func(context.Context) (err error) {
		path := filepath.Join(root, ownFileName)
		if err = errors.Join(os.MkdirAll(root, 0o755), os.WriteFile(path, []byte(path), 0o644)); err == nil {
			ownEntry, err = filetree.ReadEntry(path)
		}
		return err
	}
	// The event has the reader's own file only if that has changed or is gone.
	refresh := func(ctx context.Context, event *history.Event) error {
		err := o.runUserCommand(ctx, site, "fetch", o.project+":", outputDirectory, "--mirror", "--preserve-modes", "--source", event.Source)
		tree, readError := filetree.Read(root)
		if entry := tree[ownFileName]; entry.String() == ownEntry.String() {
			delete(tree, ownFileName)
		} else if readError == nil {
			tree[ownFileName] = entry
		}
		event.Files = describeTree(tree)
		return errors.Join(err, readError)
	}
	event := newClientEvent(history.RefreshMirror, site, client.Target{Name: o.project})
	event.Source = string(client.SourceAuto)
	runRefresh := func(ctx context.Context, _ *rand.Rand) error {
		return o.recordOperation(event, func(event *history.Event) error { return refresh(ctx, event) })
	}
	runRound := func(ctx context.Context, random *rand.Rand) error {
		if random.IntN(4) == 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, drawDuration(random, 0, 2*maxRaceOffset))
			defer cancel()
		}
		return runRefresh(ctx, random)
	}
	return extendedClient{
		name: "mirror of " + o.project, site: site, prepare: prepare, meanInterval: 1500 * time.Millisecond,
		rounds: []roundFunc{runRound}, confirmService: runRefresh,
		listRestores: func() []restoreTask {
			restore := event
			restore.Kind = history.RestoreTree
			return []restoreTask{{restore, refresh}}
		},
	}
}
