package console

import (
	"context"

	"github.com/fedstore/fedstore/client"
)

// removeItems takes the form's selection out of a project, or out of one of its tags.
func removeItems(ctx context.Context, e *exchange) (string, error) {
	selected, err := parseSelection(e)
	if err != nil {
		return "", err
	}
	paths := make([]string, len(selected.Targets))
	for i, target := range selected.Targets {
		paths[i] = target.Path
	}
	var failures failureList
	_, err = e.viewer.RemoveFiles(ctx, selected.Name, paths, client.ItemOptions{Tag: selected.Tag, ReportFailure: failures.addFailure})
	return selected.WithPath("").GetURL("browse"), failures.wrapError(err) // The directory may be gone.
}

func showUpdate(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Header nameHeader
		Forms  formSource
	}
	if view.Forms, err = e.prepareForms(ctx); err != nil {
		return err
	}
	if view.Header, err = e.loadHeader(ctx, "browse"); err != nil {
		return err
	}
	return e.renderPage("update", "Update "+view.Header.Name, view)
}

// updateItems answers with the counts. A preview changes nothing, and so leaves its form valid.
func updateItems(ctx context.Context, e *exchange) (_ string, err error) {
	var view struct {
		Header nameHeader
		client.ItemResult
		IsPreview bool
	}
	var failures failureList
	view.IsPreview = e.getField("preview") != ""
	options := client.UpdateOptions{DryRun: view.IsPreview, OwnedOnly: e.getField("owned") != ""}
	options.Links, options.ReportFailure = client.LinkPolicy(e.getField("links")), failures.addFailure
	if options.ReadVersion, err = parseVersion(e.getField("version")); err != nil {
		return "", err
	}
	if view.Header, err = e.loadHeader(ctx, "browse"); err != nil {
		return "", err
	}
	if err := e.viewer.VerifyOrigins(ctx, view.Header.Name, view.Header.ownedCollections...); err != nil {
		return "", err
	}
	if view.ItemResult, err = e.viewer.UpdateItems(ctx, view.Header.Name, options); err != nil {
		return "", failures.wrapError(err)
	}
	return "", e.renderPage("update-result", "Update of "+view.Header.Name, view)
}
