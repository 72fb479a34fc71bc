package console

import (
	"context"
	"fmt"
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
	fileCount, err := e.viewer.RemoveFiles(ctx, selected.Name, paths, client.ItemOptions{Tag: selected.Tag, ReportFailure: failures.addFailure})
	nextURL := selected.WithPath("").GetURL("browse") // The directory may be gone.
	if fileCount > 0 && failures.count > 0 {
		return e.renderOutcome(formatFileCount(fileCount)+" removed, with exceptions", failures.getLines(), nextURL)
	}
	return nextURL, failures.wrapError(err)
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

type updateView struct {
	Header nameHeader
	client.ItemResult
	IsPreview bool
}

// FormatCounts describes the changes.
func (v updateView) FormatCounts() string {
	return fmt.Sprintf("%s added, %s changed, %s removed", formatFileCount(v.AddedCount), formatCount(v.ChangedCount), formatCount(v.RemovedCount))
}

// updateItems answers with the counts. Concurrent submissions of one form get those of the first.
func updateItems(ctx context.Context, e *exchange) (string, error) {
	view, err, _ := e.console.updates.Do(e.request.URL.Path+"?"+e.request.PostForm.Encode(), func() (any, error) { return runUpdate(ctx, e) })
	if err != nil {
		return "", err
	}
	return "", e.renderPage("update-result", "Update of "+e.request.PathValue("name"), view)
}

// runUpdate runs a form once, because a reload of its answer would share the files that have been created since.
// A preview changes nothing, and so leaves its form valid. The session's next update of the project must make the
// changes of that preview.
func runUpdate(ctx context.Context, e *exchange) (view updateView, err error) {
	sessions, sessionToken, formToken := &e.console.sessions, getSessionToken(e.request), strings.Clone(e.getField("token"))
	if sessions.isFormUsed(sessionToken, formToken) {
		return view, errcode.New(errcode.Conflict, "this form has already updated the project (%s); to share later changes, open its page again",
			sessions.getFormResult(sessionToken, formToken))
	}
	var failures failureList
	view.IsPreview = e.getField("preview") != ""
	options := client.UpdateOptions{DryRun: view.IsPreview, OwnedOnly: e.getField("owned") != ""}
	options.Links, options.ReportFailure = client.LinkPolicy(e.getField("links")), failures.addFailure
	if options.ReadVersion, err = parseVersion(e.getField("version")); err != nil {
		return view, err
	}
	if view.Header, err = e.loadHeader(ctx, "browse"); err != nil {
		return view, err
	}
	if err := e.viewer.VerifyOrigins(ctx, view.Header.Name, view.Header.ownedCollections...); err != nil {
		return view, err
	}
	if !view.IsPreview {
		options.ExpectedDigest = sessions.getPreview(sessionToken, view.Header.Name)
	}
	if view.ItemResult, err = e.viewer.UpdateItems(ctx, view.Header.Name, options); err != nil {
		return view, failures.wrapError(err)
	}
	if sessions.setPreview(sessionToken, view.Header.Name, view.Digest); !view.IsPreview {
		sessions.markFormUsed(sessionToken, formToken)
		sessions.setFormResult(sessionToken, formToken, view.FormatCounts())
	}
	return view, nil
}
