package chaos

import (
	"context"
	"math/rand/v2"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/filetree"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// treeOwner edits the structure and metadata of a tree, commits snapshots, and mirrors it in a project.
type treeOwner struct {
	snapshotOwner
	project string
	editor  filetree.Editor
	// isMirrored is set while the project is known to equal the tree, which is edited only then.
	isMirrored bool
}

func (c *campaign) newTreeOwner(site string) *treeOwner {
	owner := &treeOwner{snapshotOwner: snapshotOwner{campaign: c, site: site, collection: "tree-" + site}}
	owner.project = "mirror-" + site
	owner.editor.Root = owner.getDirectory()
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
		func() error {
			return o.runUserCommand(ctx, o.site, "grant", o.project, sim.GetUser(o.sites[mirrorRoleIndex]))
		},
		func() error { return o.mirrorTree(ctx, "add", o.project, o.collection+":") })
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
	projectFetch := newClientEvent(history.FetchTree, o.sites[mirrorRoleIndex], client.Target{Name: o.project})
	return append([]history.Event{projectFetch}, o.listSnapshotFetches()...)
}

// runReadRound may run concurrently with runRound.
func (o *treeOwner) runReadRound(ctx context.Context, random *rand.Rand) error {
	fetches := o.listFetches()
	event := drawItem(random, []history.Event{fetches[0], drawItem(random, fetches)})
	event.Source = string(drawItem(random, []client.Source{client.SourceAuto, client.SourceDurable}))
	return o.recordOperation(event, func(event *history.Event) error { return o.fetchTree(ctx, event) })
}
