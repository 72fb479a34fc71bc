package console

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// showVersions lists the tags of a project or the snapshots of a collection, latest first.
func showVersions(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Header    nameHeader
		Name      string
		Tags      []client.Tag
		Snapshots []client.Snapshot
		Forms     formSource
	}
	if view.Forms, err = e.prepareForms(ctx); err != nil {
		return err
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

func createTag(ctx context.Context, e *exchange) (string, error) {
	files := location{Target: client.Target{Name: e.request.PathValue("name")}}
	shownVersion, err := parseVersion(e.getField("version"))
	if err != nil {
		return "", err
	}
	options := files.newListOptions()
	options.Version = &client.ProjectVersion{}
	for _, err = range e.viewer.List(ctx, files.Target, options) {
		break
	}
	if err != nil {
		return "", err
	} else if options.Version.ItemVersion != shownVersion {
		return "", errcode.New(errcode.Conflict, "%w", client.ErrOutdatedCommand)
	}
	var failures failureList
	files.Tag = e.getField("tag")
	_, err = e.viewer.CreateTag(ctx, files.Name, files.Tag, client.HoldOptions{ReportFailure: failures.addFailure})
	return files.GetURL("about"), failures.wrapError(err)
}
