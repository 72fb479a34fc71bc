package client

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Description is what a citation and a search know of a project.
type Description struct {
	Title, Abstract string
	// Creators are "Family, Given" for persons.
	Creators, Keywords []string
	// License is an SPDX identifier.
	License, DOI string
	// Listed shows the description and the tags' names, but no path, to every user of the federation.
	Listed bool
}

// DescriptionChange sets the fields that are not nil. An empty value clears its field.
type DescriptionChange struct {
	Title, Abstract, License, DOI *string
	Creators, Keywords            *[]string
	Listed                        *bool
}

// DescribedProject is a project that the user may read, or that is listed.
type DescribedProject struct {
	Name, Owner string
	Description
	// IsReadable is false if the user has no grant.
	IsReadable bool
	// Tags are set only by GetDescription, oldest first.
	Tags []Tag
}

func toDescription(description *pb.ProjectDescription) Description {
	return Description{
		Title: description.GetTitle(), Abstract: description.GetAbstract(), Creators: description.GetCreators(),
		Keywords: description.GetKeywords(), License: description.GetLicense(), DOI: description.GetDoi(), Listed: description.GetListed(),
	}
}

func toDescribedProject(project *pb.DescribedProject) DescribedProject {
	converted := DescribedProject{
		Name: project.GetName(), Owner: project.GetOwner(), Description: toDescription(project.GetDescription()), IsReadable: project.GetIsReadable(),
	}
	for _, tag := range project.GetTags() {
		converted.Tags = append(converted.Tags, toTag(tag))
	}
	return converted
}

// setField copies value, unless it is nil, to the field of change.Values with name.
func setField[Value any](change *pb.DescriptionChange, name string, field, value *Value) {
	if value != nil {
		*field, change.FieldNames = *value, append(change.FieldNames, name)
	}
}

// doiPrefixes precede a DOI as it is usually copied.
var doiPrefixes = []string{"https://doi.org/", "http://doi.org/", "https://dx.doi.org/", "http://dx.doi.org/", "doi:"}

// DescribeProject changes the description of a project that the user owns, and returns the result.
func (c *Client) DescribeProject(ctx context.Context, project string, change DescriptionChange) (DescribedProject, error) {
	values := &pb.ProjectDescription{}
	encoded := &pb.DescriptionChange{Values: values}
	setField(encoded, "title", &values.Title, change.Title)
	setField(encoded, "abstract", &values.Abstract, change.Abstract)
	setField(encoded, "license", &values.License, change.License)
	setField(encoded, "doi", &values.Doi, change.DOI)
	setField(encoded, "creators", &values.Creators, change.Creators)
	setField(encoded, "keywords", &values.Keywords, change.Keywords)
	setField(encoded, "listed", &values.Listed, change.Listed)
	for _, prefix := range doiPrefixes {
		values.Doi = strings.TrimPrefix(values.Doi, prefix)
	}
	values.Abstract = strings.ReplaceAll(values.Abstract, "\r\n", "\n")
	texts := slices.Concat([]string{values.Title, values.Abstract, values.License, values.Doi}, values.Creators, values.Keywords)
	if err := cmp.Or(names.ValidateName(project), validateText("description", texts...)); err != nil {
		return DescribedProject{}, err
	}
	request := &pb.DescribeProjectRequest{Project: project, RequestId: newRequestID(), Change: encoded}
	reply, err := callCore(ctx, c, pb.NewDescriptionsClient(c.profile.Core).DescribeProject, request)
	if err != nil {
		return DescribedProject{}, err
	}
	return toDescribedProject(reply), c.positions.recordPositions([]*pb.Position{reply.Position})
}

// GetDescription returns the description and the tags of a project.
func (c *Client) GetDescription(ctx context.Context, project string) (DescribedProject, error) {
	if err := names.ValidateName(project); err != nil {
		return DescribedProject{}, err
	}
	reply, err := callCore(ctx, c, pb.NewDescriptionsClient(c.profile.Core).GetDescription, &pb.GetDescriptionRequest{Project: project})
	return toDescribedProject(reply), err
}

// SearchProjects returns the 200 best of the projects whose name or description has each word of text, ignoring case
// and accents, and the number of all. An empty text matches every project that the user may see.
func (c *Client) SearchProjects(ctx context.Context, text string) (projects []DescribedProject, matchCount int, _ error) {
	if err := validateText("text", text); err != nil {
		return nil, 0, err
	}
	reply, err := callCore(ctx, c, pb.NewDescriptionsClient(c.profile.Core).SearchProjects, &pb.SearchRequest{Text: text})
	for _, project := range reply.GetProjects() {
		projects = append(projects, toDescribedProject(project))
	}
	return projects, int(reply.GetMatchCount()), err
}
