package console

import (
	"context"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// findTimeout bounds the search of one page, within the gateway's timeout for a reply.
const findTimeout = 2 * time.Minute

type findView struct {
	Header nameHeader
	location
	Text string
	// The rest is for the end of the page.
	MatchCount uint64
	NextURL    string
	Failure    *errorView
}

// newNameMatcher matches base names, whatever their case. A text without wildcards matches any part of one.
func newNameMatcher(text string) (func(entryPath string) bool, error) {
	pattern := strings.ToLower(text)
	if !strings.ContainsAny(pattern, "*?") {
		return func(entryPath string) bool { return strings.Contains(strings.ToLower(path.Base(entryPath)), pattern) }, nil
	}
	if _, err := path.Match(pattern, ""); err != nil {
		return nil, errcode.New(errcode.Invalid, "pattern %.200q: %w", text, err)
	}
	return func(entryPath string) bool {
		isMatch, _ := path.Match(pattern, strings.ToLower(path.Base(entryPath)))
		return isMatch
	}, nil
}

// findFiles sends the page's head at once and each match as it is found, since a search reads the whole subtree.
func findFiles(ctx context.Context, e *exchange) (err error) {
	query := e.request.URL.Query()
	view := findView{Text: strings.TrimSpace(query.Get("name"))}
	if view.location, err = parseLocation(e.request); err != nil {
		return err
	}
	version, err := parseProjectVersion(query)
	if err != nil {
		return err
	}
	matchesPath, err := newNameMatcher(view.Text)
	if err != nil {
		return err
	}
	if err := withReadTimeout(func(ctx context.Context, e *exchange) error {
		if view.Header, err = e.loadHeader(ctx, "browse"); err != nil {
			return err
		}
		return view.requireDirectory(ctx, e)
	})(ctx, e); err != nil {
		return err
	}
	e.response.Header().Set("Content-Type", "text/html; charset=utf-8")
	sendPart := func(templateName string, data any) {
		_ = e.console.templates.ExecuteTemplate(e.response, templateName, data) // ctx ends with the connection.
		_ = http.NewResponseController(e.response).Flush()
	}
	sendPart("find-start", e.newPage("Find in "+view.String(), view))
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	options := view.newListOptions()
	options.Recursive, options.StartAfter, options.Version = true, query.Get("after"), &version
	options.Prefilter.PathText = client.FindLiteralText(view.Text)
	options.IncludeLinkTexts()
	// Every version of a path up to searchedPath has been examined.
	searchedPath, currentPath, matchedPath, isPageFull := options.StartAfter, options.StartAfter, "", false
	for entry, err := range e.viewer.List(ctx, view.Target, options) {
		if err != nil {
			if isPageFull = ctx.Err() != nil && searchedPath != options.StartAfter; !isPageFull {
				view.Failure = new(e.explainError(err))
			}
			break
		}
		if entry.Path != currentPath {
			searchedPath, currentPath = currentPath, entry.Path
		}
		if !matchesPath(entry.Path) {
			continue
		}
		if isPageFull = view.MatchCount >= pageEntryCount && entry.Path != matchedPath; isPageFull {
			break
		}
		view.MatchCount, matchedPath = view.MatchCount+1, entry.Path
		sendPart("entry-row", newEntryRow(view.location, entry))
	}
	if isPageFull {
		view.NextURL = view.GetURL("find", "name", view.Text, "after", searchedPath, "version", formatProjectVersion(version))
	}
	sendPart("find-end", view)
	return nil
}
