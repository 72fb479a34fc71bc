package console

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// selection is the files and directories of a collection or project that a form has checked.
type selection struct {
	location
	Targets []client.Target
	// ListingNanos is when the page with the files was shown.
	ListingNanos int64
	// ShownDigests is the field "shown".
	ShownDigests string
	// LateTotals has, by path, those of the directories whose totals the listing lacked.
	LateTotals map[string]*client.Totals
}

// parseSelection decodes the fields "item", which are percent-encoded like the field "at".
func parseSelection(e *exchange) (selected selection, err error) {
	if selected.location, err = parseLocation(e.request); err != nil {
		return selected, err
	}
	selected.ListingNanos, selected.ShownDigests = time.Now().UnixNano(), e.getField("shown")
	if text := e.getField("listed"); text != "" {
		if selected.ListingNanos, err = strconv.ParseInt(text, 10, 64); err != nil {
			return selected, errcode.New(errcode.Invalid, "listed is %.40q, expected the time of the form's page", text)
		}
	}
	for _, item := range e.request.PostForm["item"] {
		path, err := url.QueryUnescape(item)
		if err != nil {
			return selected, errcode.New(errcode.Invalid, "item %.200q: %w", item, err)
		}
		selected.Targets = append(selected.Targets, client.Target{Name: selected.Name, Path: path})
	}
	if len(selected.Targets) == 0 {
		return selected, errcode.New(errcode.Invalid, "no file or directory is selected")
	}
	return selected, nil
}

// storeSelection keeps a form in the session, since a URL cannot hold a page of paths, and a browser cannot go back to
// the answer to a POST.
func storeSelection(_ context.Context, e *exchange) error {
	if err := e.parseForm(); err != nil {
		return err
	}
	selected, err := parseSelection(e)
	if err != nil {
		return err
	}
	stored := storedSelection{rand.Text(), e.request.PostForm.Encode()}
	if len(stored.fields) > maxFormSize {
		return errcode.New(errcode.Invalid, "the selection has %d bytes, expected at most %d", len(stored.fields), maxFormSize)
	}
	e.console.sessions.setSelection(getSessionToken(e.request), stored)
	http.Redirect(e.response, e.request, selected.GetURL("select", "selection", stored.id), http.StatusSeeOther)
	return nil
}

// showSelection shows the session's last selection, and changes nothing.
func showSelection(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Header nameHeader
		selection
		Forms    formSource
		Projects []client.Project
	}
	stored := e.console.sessions.getSelection(getSessionToken(e.request))
	if stored.id == "" || stored.id != e.request.URL.Query().Get("selection") {
		return errcode.New(errcode.NotFound, "this is not the session's last selection; select the files again")
	}
	e.request.PostForm, _ = url.ParseQuery(stored.fields) // storeSelection has encoded it.
	if view.selection, err = parseSelection(e); err != nil {
		return err
	}
	if view.Forms, err = e.prepareForms(ctx); err != nil {
		return err
	}
	if view.Header, err = e.loadHeader(ctx, "browse"); err != nil {
		return err
	}
	if view.Header.IsProject {
		if err := checkListedVersion(ctx, e, view.location); err != nil {
			return err
		}
		return e.renderPage("removal", "Remove files from "+view.Name, view)
	}
	if err := view.addMissingDigests(ctx, e); err != nil {
		return err
	}
	if _, view.Projects, err = e.viewer.ListNames(ctx); err != nil {
		return err
	}
	view.Projects = slices.DeleteFunc(view.Projects, func(project client.Project) bool { return project.Frozen })
	return e.renderPage("selection", "Share files of "+view.Name, view)
}

// checkListedVersion fails if the files of a project have changed since the page from which the user has selected some.
func checkListedVersion(ctx context.Context, e *exchange, directory location) error {
	listed, err := parseProjectVersion(e.request.PostForm)
	if err != nil || listed.ProjectID == 0 {
		return err
	}
	current, err := readProjectVersion(ctx, e, directory.WithPath(""))
	if err == nil && current != listed {
		return errcode.New(errcode.Conflict, "%w", client.ErrOutdatedCommand)
	}
	return err
}

// addSelection calls add with the form's selection, and names the paths that fail or stay out of project.
func addSelection(ctx context.Context, e *exchange, project string, add func([]client.Target, client.ItemOptions) error) (nextURL string, _ error) {
	selected, err := parseSelection(e)
	if err == nil && selected.SnapshotID == 0 {
		err = e.viewer.VerifyOrigins(ctx, selected.Name, selected.Name)
	}
	if err != nil {
		return "", err
	}
	digests, err := selected.findShownDigests()
	if err != nil {
		return "", err
	}
	var failures, warnings failureList
	err = add(selected.Targets, client.ItemOptions{
		SnapshotID: selected.SnapshotID, Links: client.LinkPolicy(e.getField("links")), ReportFailure: failures.addFailure,
		ReportWarning: warnings.addFailure, ReviewTime: time.Unix(0, selected.ListingNanos), ReviewedDigests: digests,
	})
	// An absent path fails alone.
	isPartial := errcode.Get(err) == errcode.NotFound && failures.count > 0 && failures.absentCount == failures.count && failures.count < len(selected.Targets)
	if nextURL = getPageURL("sharing", project); isPartial || err == nil && warnings.count > 0 {
		return e.renderOutcome("The files were added, with exceptions", append(failures.getLines(), warnings.getLines()...), nextURL)
	}
	return nextURL, failures.wrapError(err)
}

func createProject(ctx context.Context, e *exchange) (string, error) {
	project := e.getField("project")
	return addSelection(ctx, e, project, func(targets []client.Target, options client.ItemOptions) error {
		return e.viewer.CreateProjectFromFiles(ctx, project, targets, options)
	})
}

// addToProject reads the field "project" as NAME:VERSION. Its form runs once for each project, as that of updateItems does.
func addToProject(ctx context.Context, e *exchange) (string, error) {
	project, versionText, _ := strings.Cut(e.getField("project"), ":")
	sessions, sessionToken, formToken := &e.console.sessions, getSessionToken(e.request), e.getField("token")+" "+project
	if sessions.isFormUsed(sessionToken, formToken) {
		return "", errcode.New(errcode.Conflict, "this form has already added its files; to share later changes, select them again")
	}
	return addSelection(ctx, e, project, func(targets []client.Target, options client.ItemOptions) (err error) {
		if options.ReadVersion, err = parseVersion(versionText); err != nil {
			return err
		}
		result, err := e.viewer.AddItems(ctx, project, targets, options)
		if err == nil || errcode.Get(err) == errcode.NotFound && result.FileCount > 0 {
			sessions.markFormUsed(sessionToken, formToken)
		}
		return err
	})
}
