package client

import (
	"cmp"
	"context"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Description is what a citation and a search know of a project.
type Description struct {
	Title, Abstract string
	// Creators are "Family, Given" for persons. Braces around a name mark an organization.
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

// pastedDOI matches a DOI as it is usually copied. Its groups are the resolver's address, if any, and the rest.
var pastedDOI = regexp.MustCompile(`(?is)^(?:doi(?::\s*|\s+))?((?:https?://)?(?:dx\.|www\.)?doi\.org/)?(.*)$`)

// parseDOI returns the DOI that text is, or leads to.
func parseDOI(text string) (string, error) {
	groups := pastedDOI.FindStringSubmatch(text)
	if groups[1] == "" {
		return groups[2], nil
	}
	// A final "#" is no fragment, but may be the check character of a SICI.
	if rest, hasSuffix := strings.CutSuffix(groups[2], "#"); hasSuffix {
		groups[2] = rest + "%23"
	}
	parsed, err := url.Parse("https://doi.org/" + groups[2])
	if err != nil {
		return "", errcode.New(errcode.Invalid, "DOI: %w", err)
	}
	return strings.TrimPrefix(parsed.Path, "/"), nil
}

// lineEndings converts those of Windows, classic Mac OS and word processors.
var lineEndings = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\v", "\n", "\f", "\n", "\u0085", "\n")

// trimPasted removes the white space and the byte order mark that surround text from a file or a clipboard.
func trimPasted(text string) string {
	return strings.TrimFunc(text, func(character rune) bool { return unicode.IsSpace(character) || character == '\ufeff' })
}

// normalizeDescription leaves the caller's slices unchanged.
func normalizeDescription(values *pb.ProjectDescription) (err error) {
	values.Title, values.License, values.Abstract = trimPasted(values.Title), trimPasted(values.License), lineEndings.Replace(trimPasted(values.Abstract))
	values.Creators, values.Keywords = slices.Clone(values.Creators), slices.Clone(values.Keywords)
	for _, terms := range [][]string{values.Creators, values.Keywords} {
		for i, term := range terms {
			terms[i] = trimPasted(term)
		}
	}
	values.Doi, err = parseDOI(trimPasted(values.Doi))
	return err
}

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
	if err := normalizeDescription(values); err != nil {
		return DescribedProject{}, err
	}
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
	if doi, err := parseDOI(trimPasted(text)); err == nil && strings.HasPrefix(doi, "10.") && utf8.ValidString(doi) {
		text = doi
	}
	reply, err := callCore(ctx, c, pb.NewDescriptionsClient(c.profile.Core).SearchProjects, &pb.SearchRequest{Text: text})
	for _, project := range reply.GetProjects() {
		projects = append(projects, toDescribedProject(project))
	}
	return projects, int(reply.GetMatchCount()), err
}
