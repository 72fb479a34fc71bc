package console

import (
	"context"
	"strings"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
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

// updateItems answers with the counts. Its form runs once, because a reload of that answer would share the files that
// have been created since. A preview changes nothing, and so leaves its form valid. The session's next update of
// the project must make the changes of that preview.
func updateItems(ctx context.Context, e *exchange) (_ string, err error) {
	var view struct {
		Header nameHeader
		client.ItemResult
		IsPreview bool
	}
	sessions, sessionToken, formToken := &e.console.sessions, getSessionToken(e.request), strings.Clone(e.getField("token"))
	if sessions.isFormUsed(sessionToken, formToken) {
		return "", errcode.New(errcode.Conflict, "this form has already updated the project; to share later changes, open its page again")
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
	if !view.IsPreview {
		options.ExpectedDigest = sessions.getPreview(sessionToken, view.Header.Name)
	}
	if view.ItemResult, err = e.viewer.UpdateItems(ctx, view.Header.Name, options); err != nil {
		return "", failures.wrapError(err)
	}
	if sessions.setPreview(sessionToken, view.Header.Name, view.Digest); !view.IsPreview {
		sessions.markFormUsed(sessionToken, formToken)
	}
	return "", e.renderPage("update-result", "Update of "+view.Header.Name, view)
}
