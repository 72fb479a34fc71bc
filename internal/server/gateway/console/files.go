package console

import (
	"mime"
	"net/http"
	"path"
	"strings"

	"github.com/fedstore/fedstore/client"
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
	options := client.ListOptions{StartAfter: after, KeyOrder: true, Linearizable: true}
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

func (c *Console) downloadFile(response http.ResponseWriter, request *http.Request, viewer *web.Client) error {
	file, err := viewer.OpenFile(request.Context(), getTarget(request), client.OpenOptions{})
	if err != nil {
		return err
	}
	reply, err := web.PlanReply(response.Header(), request, &file.Entry)
	if err != nil {
		return err
	}
	response.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": strings.ToValidUTF8(path.Base(file.Path), "_")}))
	if request.Method == http.MethodHead {
		reply.WriteHeader(response)
	} else if err = viewer.SendFile(request.Context(), response, file, reply); err != nil {
		response.Header().Del("Content-Disposition")
	}
	return err
}

// getTarget takes the path from the query, where no browser normalizes it.
func getTarget(request *http.Request) client.Target {
	return client.Target{Name: request.PathValue("name"), Path: request.URL.Query().Get("path")}
}
