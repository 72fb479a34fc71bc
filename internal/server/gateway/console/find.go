package console

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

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

func foldName(name string) string { return norm.NFC.String(strings.ToLower(name)) }

// newNameMatcher matches the base names that contain text or match it as a pattern, whatever their case and normalization.
func newNameMatcher(text string) (func(entryPath string) bool, error) {
	pattern := foldName(text)
	if _, err := path.Match(pattern, ""); err != nil && strings.ContainsAny(pattern, "*?") {
		return nil, errcode.New(errcode.Invalid, "pattern %.200q: %w", text, err)
	}
	return func(entryPath string) bool {
		name := foldName(path.Base(entryPath))
		isMatch, _ := path.Match(pattern, name)
		return isMatch || strings.Contains(name, pattern)
	}, nil
}

// listNewParents returns the directories beneath root that contain entryPath but not previousPath, outermost first.
// A recursive listing has no entries for them.
func listNewParents(root, previousPath, entryPath string) (parents []client.Entry) {
	for index := len(root) + 1; index < len(entryPath); index++ {
		if parent := entryPath[:index]; entryPath[index] == '/' && parent != previousPath && !strings.HasPrefix(previousPath, entryPath[:index+1]) {
			parents = append(parents, client.Entry{Path: parent, Type: client.TypeDirectory, HasEntries: true})
		}
	}
	return parents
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
		matches := append(listNewParents(view.Path, currentPath, entry.Path), entry)
		if entry.Path != currentPath {
			searchedPath, currentPath = currentPath, entry.Path
		}
		if matches = slices.DeleteFunc(matches, func(match client.Entry) bool { return !matchesPath(match.Path) }); len(matches) == 0 {
			continue
		}
		if isPageFull = view.MatchCount >= pageEntryCount && entry.Path != matchedPath; isPageFull {
			break
		}
		view.MatchCount, matchedPath = view.MatchCount+uint64(len(matches)), entry.Path
		for _, match := range matches {
			sendPart("entry-row", newEntryRow(view.location, match))
		}
	}
	if isPageFull {
		view.NextURL = view.GetURL("find", "name", view.Text, "after", searchedPath, "version", formatProjectVersion(version))
	}
	sendPart("find-end", view)
	return nil
}
