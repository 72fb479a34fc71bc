package console

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/client"
)

// showVersions lists the tags of a project or the snapshots of a collection, latest first.
func showVersions(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Header    nameHeader
		Name      string
		Tags      []client.Tag
		Snapshots []client.Snapshot
	}
	if view.Header, err = e.loadHeader(ctx, "versions"); err != nil {
		return err
	}
	if view.Name = view.Header.Name; view.Header.IsProject {
		view.Tags, err = e.viewer.ListTags(ctx, view.Name)
	} else {
		view.Snapshots, err = e.viewer.ListSnapshots(ctx, view.Name)
	}
	if err != nil {
		return err
	}
	slices.Reverse(view.Tags)
	slices.Reverse(view.Snapshots)
	return e.renderPage("versions", "Versions of "+view.Name, view)
}
