package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

// pageEntryCount is the number of entries on one page of a directory.
const pageEntryCount = 200

func (c *Console) showHome(response http.ResponseWriter, request *http.Request, viewer *web.Client) error {
	if viewer.Profile.Principal.Role == principal.RoleAdmin {
		return c.showSites(response, request, viewer)
	}
	var names struct {
		Collections []client.Collection
		Projects    []client.Project
	}
	var err error
	if names.Collections, names.Projects, err = viewer.ListNames(request.Context()); err != nil {
		return err
	}
	c.renderPage(response, http.StatusOK, "names", page{Title: "Data", Viewer: viewer.Profile.Principal, Content: names})
	return nil
}

type directoryView struct {
	client.Target
	// Ancestors are the directories from the top down to Path.
	Ancestors []namedEntry
	Entries   []namedEntry
	// NextAfter, if set, selects the next page.
	NextAfter string
	// Version is that of a project, which the next page must have too.
	Version client.ProjectVersion
	// Project is set on the top page of a project.
	Project *client.Project
}

type namedEntry struct {
	client.Entry
	BaseName string
}

func (c *Console) showDirectory(response http.ResponseWriter, request *http.Request, viewer *web.Client) error {
	ctx, after := request.Context(), request.URL.Query().Get("after")
	view := directoryView{Target: getTarget(request)}
	lastKey := after
	if text := request.URL.Query().Get("version"); text != "" {
		if _, err := fmt.Sscanf(text, "%d.%d\n", &view.Version.ProjectID, &view.Version.ItemVersion); err != nil {
			return errcode.New(errcode.Invalid, "version is %q, expected that of an earlier page", text)
		}
	}
	if after != "" {
		if err := requireTarget(ctx, viewer, view.Target); err != nil {
			return err
		}
	}
	options := client.ListOptions{StartAfter: after, KeyOrder: true, Linearizable: true, Version: &view.Version}
	for entry, err := range viewer.List(ctx, view.Target, options) {
		if err != nil {
			return err
		}
		key := entry.GetKey()
		if key <= after || entry.Path == view.Path && entry.Type == client.TypeDirectory {
			continue
		}
		if len(view.Entries) == pageEntryCount {
			view.NextAfter = lastKey
			break
		}
		view.Entries, lastKey = append(view.Entries, namedEntry{entry, path.Base(entry.Path)}), key
	}
	ancestor := ""
	for component := range strings.FieldsFuncSeq(view.Path, func(r rune) bool { return r == '/' }) {
		ancestor = path.Join(ancestor, component)
		view.Ancestors = append(view.Ancestors, namedEntry{client.Entry{Path: ancestor}, component})
	}
	if view.Path == "" {
		if project, err := viewer.GetProject(ctx, view.Name); err == nil { // A collection has none.
			view.Project = &project
		}
	}
	c.renderPage(response, http.StatusOK, "directory", page{Title: view.String(), Viewer: viewer.Profile.Principal, Content: view})
	return nil
}

// requireTarget fails if target is absent, which a listing with StartAfter does not report.
func requireTarget(ctx context.Context, viewer *web.Client, target client.Target) error {
	for _, err := range viewer.List(ctx, target, client.ListOptions{KeyOrder: true, Linearizable: true}) {
		return err
	}
	return nil
}

// escapeName also escapes backslashes, so that different names never look equal.
func escapeName(name string) string { return names.EscapeText(strings.ReplaceAll(name, `\`, `\\`)) }

func (c *Console) downloadFile(response http.ResponseWriter, request *http.Request, viewer *web.Client) error {
	file, err := viewer.OpenFile(request.Context(), getTarget(request), client.OpenOptions{})
	if err != nil {
		return err
	}
	reply, err := web.PlanReply(response.Header(), request, &file.Entry)
	if reply.IsPartial && !reply.IsValidated {
		response.Header().Del("Content-Range")
		return errors.Join(web.ErrPreconditionFailed,
			errors.New("a range needs If-Range or If-Match with the file's ETag; download the whole file again"))
	}
	if err != nil {
		return err
	}
	response.Header().Set("Content-Disposition", web.FormatDisposition(path.Base(file.Path)))
	if request.Method == http.MethodHead {
		reply.WriteHeader(response)
	} else if err = viewer.SendFile(request.Context(), response, file, reply); err != nil {
		response.Header().Del("Content-Disposition")
	}
	return err
}

func (c *Console) downloadArchive(response http.ResponseWriter, request *http.Request, viewer *web.Client) error {
	options := web.ArchiveOptions{OmitsUnreadable: request.URL.Query().Has("incomplete")}
	return viewer.SendArchive(response, request, getTarget(request), options)
}

// getTarget takes the path from the query, where no browser normalizes it.
func getTarget(request *http.Request) client.Target {
	return client.Target{Name: request.PathValue("name"), Path: request.URL.Query().Get("path")}
}
