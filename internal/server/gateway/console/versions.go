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
		// Schedule is the one that the form would replace, or nil.
		Schedule *client.Job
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
	if view.Header.CanSave() {
		if view.Schedule, err = findSchedule(ctx, e, view.Name); err != nil {
			return err
		}
	}
	slices.Reverse(view.Tags)
	slices.Reverse(view.Snapshots)
	return e.renderPage("versions", "Versions of "+view.Name, view)
}

// readProjectVersion returns the version that a listing of directory has now.
func readProjectVersion(ctx context.Context, e *exchange, directory location) (version client.ProjectVersion, err error) {
	options := directory.newListOptions()
	options.Version = &version
	for _, err = range e.viewer.List(ctx, directory.Target, options) {
		break
	}
	return version, err
}

func createTag(ctx context.Context, e *exchange) (string, error) {
	files := location{Target: client.Target{Name: e.request.PathValue("name")}}
	shownVersion, err := parseVersion(e.getField("version"))
	if err != nil {
		return "", err
	}
	if current, err := readProjectVersion(ctx, e, files); err != nil {
		return "", err
	} else if current.ItemVersion != shownVersion {
		return "", errcode.New(errcode.Conflict, "%w", client.ErrOutdatedCommand)
	}
	var failures failureList
	files.Tag = e.getField("tag")
	_, err = e.viewer.CreateTag(ctx, files.Name, files.Tag, client.HoldOptions{ReportFailure: failures.addFailure})
	return files.GetURL("about"), failures.wrapError(err)
}
