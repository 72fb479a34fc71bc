package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/filetree"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// treeOwner edits the structure and metadata of a tree, commits snapshots, and mirrors it in a project.
type treeOwner struct {
	*campaign
	site, collection, project string
	editor                    filetree.Editor
	// isMirrored is set while the project is known to equal the tree, which is edited only then.
	isMirrored bool

	mutex sync.Mutex
	// fetches has a FetchTree event for each acknowledged snapshot.
	fetches []history.Event
}

func (c *campaign) newTreeOwner(site string) *treeOwner {
	owner := &treeOwner{campaign: c, site: site, collection: "tree-" + site, project: "mirror-" + site}
	owner.editor.Root = filepath.Join(c.getDataRoot(), owner.collection)
	owner.editor.Random = c.newRandom(owner.collection)
	return owner
}

func (o *treeOwner) createProject(ctx context.Context) error {
	if err := o.editor.CreateTree(12); err != nil {
		return err
	}
	return retrySteps(ctx,
		func() error { return o.runUserCommand(ctx, o.site, "publish", o.editor.Root, "--name", o.collection) },
		func() error { return o.protectTree(ctx, "") },
		func() error { return o.runUserCommand(ctx, o.site, "project", "create", o.project) },
		func() error { return o.runUserCommand(ctx, o.site, "grant", o.project, sim.GetUser(o.sites[0])) },
		func() error { return o.mirrorTree(ctx, "add", o.project, o.collection+":") })
}

// describeTree returns the Files of an event. It quotes the paths, because JSON is UTF-8.
func describeTree(tree filetree.Tree) map[string]string {
	files := map[string]string{}
	for path, entry := range tree {
		files[strconv.Quote(path)] = entry.String()
	}
	return files
}

// runRound never runs publish, so only the scan of protect can find the edits in time.
func (o *treeOwner) runRound(ctx context.Context, random *rand.Rand) error {
	for editCount := 2 + random.IntN(5); o.isMirrored && editCount > 0; editCount-- {
		if _, err := o.editor.ApplyEdit(); err != nil {
			return err
		}
	}
	o.isMirrored = false
	if random.IntN(3) == 0 {
		_ = o.protectTree(ctx, drawItem(random, filetree.TopDirectories)) // The history has the outcome.
	}
	if err := o.protectTree(ctx, ""); err != nil {
		return err
	}
	return o.mirrorTree(ctx, "update", o.project)
}

func (o *treeOwner) protectTree(ctx context.Context, path string) error {
	tree, err := filetree.Read(o.editor.Root)
	if err != nil {
		return err
	}
	event := newClientEvent(history.Snapshot, o.site, client.Target{Name: o.collection, Path: path})
	event.Files = describeTree(tree.SelectSubtree(path))
	return o.recordOperation(event, func(event *history.Event) error {
		output, err := o.runCommand(ctx, o.federation.GetUserProfile(o.site), "protect", o.collection+":"+path)
		if err != nil {
			return err
		}
		var result struct {
			SnapshotID uint64 `json:"snapshot_id"`
		}
		err = json.Unmarshal(output, &result)
		event.SnapshotID = result.SnapshotID
		fetch := newClientEvent(history.FetchTree, o.site, client.Target{Name: o.collection, Path: path})
		fetch.SnapshotID = result.SnapshotID
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.fetches = append(o.fetches, fetch)
		return err
	})
}

func (o *treeOwner) mirrorTree(ctx context.Context, arguments ...string) error {
	tree, err := filetree.Read(o.editor.Root)
	if err != nil {
		return err
	}
	event := history.Event{Kind: history.Mirror, Site: o.site, Name: o.project, Files: describeTree(tree)}
	err = o.recordOperation(event, func(*history.Event) error {
		return o.runUserCommand(ctx, o.site, append([]string{"project"}, arguments...)...)
	})
	o.isMirrored = err == nil
	return err
}

// listFetches returns a FetchTree event for the project, followed by those of the snapshots.
func (o *treeOwner) listFetches() []history.Event {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	projectFetch := newClientEvent(history.FetchTree, o.sites[0], client.Target{Name: o.project})
	return append([]history.Event{projectFetch}, o.fetches...)
}

// runReadRound may run concurrently with runRound.
func (o *treeOwner) runReadRound(ctx context.Context, random *rand.Rand) error {
	fetches := o.listFetches()
	event := drawItem(random, []history.Event{fetches[0], drawItem(random, fetches)})
	event.Source = string(drawItem(random, []client.Source{client.SourceAuto, client.SourceDurable}))
	return o.recordOperation(event, func(event *history.Event) error { return o.fetchTree(ctx, event) })
}

// fetchTree sets event.Files to everything that the fetch wrote.
func (o *treeOwner) fetchTree(ctx context.Context, event *history.Event) error {
	outputDirectory, err := os.MkdirTemp(o.directory, "tree-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	root, flag := outputDirectory, fmt.Sprint("--snapshot=", event.SnapshotID)
	if event.Name == o.project {
		root, flag = filepath.Join(outputDirectory, o.collection), "--preserve-modes"
	}
	target := event.Name + ":" + event.Path
	err = o.runUserCommand(ctx, event.Site, "fetch", target, outputDirectory, flag, "--source", event.Source)
	tree, readError := filetree.Read(root)
	event.Files = describeTree(tree)
	return errors.Join(err, readError)
}

func (o *treeOwner) getRestores() (restores []restoreTask) {
	for _, event := range o.listFetches() {
		event.Kind, event.Source = history.RestoreTree, string(client.SourceDurable)
		restores = append(restores, restoreTask{event, o.fetchTree})
	}
	return restores
}
