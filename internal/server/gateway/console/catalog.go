package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/client"
)

func showSearch(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Text       string
		Projects   []client.DescribedProject
		MatchCount int
	}
	view.Text = strings.TrimSpace(e.request.URL.Query().Get("text"))
	if view.Projects, view.MatchCount, err = e.viewer.SearchProjects(ctx, view.Text); err != nil {
		return err
	}
	return e.renderPage("search", "Search", view)
}

type descriptionView struct {
	Header  nameHeader
	Project client.DescribedProject
	Forms   formSource
	// The rest is set on the landing page of a tag.
	Tag              *client.Tag
	Files            location
	BibTeX, DataCite string
}

// showDescription is also the landing page of each tag, and open to everyone for a listed project.
func showDescription(ctx context.Context, e *exchange) (err error) {
	var view descriptionView
	if view.Forms, err = e.prepareForms(ctx); err != nil {
		return err
	}
	if view.Project, err = e.viewer.GetDescription(ctx, e.request.PathValue("name")); err != nil {
		return err
	}
	project := &view.Project
	view.Header = nameHeader{
		Name: project.Name, Owner: project.Owner, Tab: "about", IsProject: true, IsOwner: project.Owner == e.viewer.GetUser(), IsHidden: !project.IsReadable,
	}
	if project.IsReadable && !view.Header.IsOwner {
		if view.Header, err = e.loadHeader(ctx, "about"); err != nil {
			return err
		}
	}
	if tag := e.request.URL.Query().Get("tag"); tag != "" {
		citation, err := project.GetCitation(tag)
		if err != nil {
			return err
		}
		view.Tag, view.Files.Target = &citation.Tag, client.Target{Name: project.Name, Tag: tag}
		if view.BibTeX, err = citation.Format(client.FormatBibTeX); err != nil {
			return err
		}
		if view.DataCite, err = citation.Format(client.FormatDataCite); err != nil {
			return err
		}
	}
	slices.Reverse(project.Tags)
	// A description is prose without control characters, so it needs no escapeText.
	data := e.newPage("", view)
	data.Title = cmp.Or(project.Title, project.Name)
	e.console.renderPage(e.response, http.StatusOK, "about", data)
	return nil
}

func describeProject(ctx context.Context, e *exchange) (string, error) {
	getLines := func(field string) *[]string {
		var lines []string
		for line := range strings.Lines(e.getField(field)) {
			if line = strings.TrimSpace(line); line != "" {
				lines = append(lines, line)
			}
		}
		return &lines
	}
	name := e.request.PathValue("name")
	_, err := e.viewer.DescribeProject(ctx, name, client.DescriptionChange{
		Title: new(e.getField("title")), Abstract: new(e.getField("abstract")), License: new(e.getField("license")), DOI: new(e.getField("doi")),
		Creators: getLines("creators"), Keywords: getLines("keywords"), Listed: new(e.getField("listed") != ""),
	})
	return getPageURL("about", name), err
}
