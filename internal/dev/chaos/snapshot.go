package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/filetree"
)

// snapshotOwner commits and fetches the snapshots of one collection.
type snapshotOwner struct {
	*campaign
	site, collection string

	mutex     sync.Mutex
	snapshots []acknowledgedSnapshot
}

type acknowledgedSnapshot struct {
	// fetch is a FetchTree event for the protected path.
	fetch history.Event
	tree  filetree.Tree
}

func (o *snapshotOwner) getDirectory() string { return filepath.Join(o.getDataRoot(), o.collection) }

// describeTree returns the Files of an event. It quotes the paths, because JSON is UTF-8.
func describeTree(tree filetree.Tree) map[string]string {
	files := map[string]string{}
	for path, entry := range tree {
		files[strconv.Quote(path)] = entry.String()
	}
	return files
}

func (o *snapshotOwner) protectTree(ctx context.Context, path string) error {
	tree, err := filetree.Read(o.getDirectory())
	if err != nil {
		return err
	}
	tree = tree.SelectSubtree(path)
	event := newClientEvent(history.Snapshot, o.site, client.Target{Name: o.collection, Path: path})
	event.Files = describeTree(tree)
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
		o.addSnapshot(path, result.SnapshotID, tree)
		return err
	})
}

func (o *snapshotOwner) addSnapshot(path string, snapshotID uint64, tree filetree.Tree) {
	fetch := newClientEvent(history.FetchTree, o.site, client.Target{Name: o.collection, Path: path})
	fetch.SnapshotID = snapshotID
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.snapshots = append(o.snapshots, acknowledgedSnapshot{fetch, tree})
}

func (o *snapshotOwner) listSnapshots() []acknowledgedSnapshot {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.snapshots)
}

// listSnapshotFetches returns a FetchTree event for each acknowledged snapshot.
func (o *snapshotOwner) listSnapshotFetches() (fetches []history.Event) {
	for _, snapshot := range o.listSnapshots() {
		fetches = append(fetches, snapshot.fetch)
	}
	return fetches
}

// fetchTree fetches a snapshot, or a project that mirrors the collection. It sets event.Files to everything
// that the fetch wrote.
func (o *snapshotOwner) fetchTree(ctx context.Context, event *history.Event) error {
	outputDirectory, err := os.MkdirTemp(o.directory, "tree-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	root, flag := outputDirectory, fmt.Sprint("--snapshot=", event.SnapshotID)
	if event.Name != o.collection {
		root, flag = filepath.Join(outputDirectory, o.collection), "--preserve-modes"
	}
	target := event.Name + ":" + event.Path
	err = o.runUserCommand(ctx, event.Site, "fetch", target, outputDirectory, flag, "--source", event.Source)
	tree, readError := filetree.Read(root)
	event.Files = describeTree(tree)
	return errors.Join(err, readError)
}

func (o *snapshotOwner) getRestores(fetches []history.Event) (restores []restoreTask) {
	for _, event := range fetches {
		event.Kind, event.Source = history.RestoreTree, string(client.SourceDurable)
		restores = append(restores, restoreTask{event, o.fetchTree})
	}
	return restores
}
