package client

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
)

// CitationFormat selects the output of Citation.Format.
type CitationFormat string

// FormatBibTeX is one entry for BibTeX and BibLaTeX. FormatDataCite is XML of the DataCite Metadata Schema 4.
const (
	FormatBibTeX   CitationFormat = "bibtex"
	FormatDataCite CitationFormat = "datacite"
)

// Citation identifies one tag of a project.
type Citation struct {
	Project string
	// Owner stands in for missing creators, and its site is the publisher.
	Owner string
	Description
	Tag Tag
}

// GetCitation returns KindNotFound if the project has no tag with name.
func (p DescribedProject) GetCitation(tag string) (Citation, error) {
	index := slices.IndexFunc(p.Tags, func(other Tag) bool { return other.Name == tag })
	if index < 0 {
		return Citation{}, errcode.New(errcode.NotFound, "project %q has no tag %.80q", p.Name, tag)
	}
	return Citation{Project: p.Name, Owner: p.Owner, Description: p.Description, Tag: p.Tags[index]}, nil
}

// Format returns the citation with a final line feed.
func (c Citation) Format(format CitationFormat) (string, error) {
	if c.Title = cmp.Or(c.Title, c.Project); len(c.Creators) == 0 {
		c.Creators = []string{c.Owner}
	}
	switch format {
	case FormatBibTeX:
		return c.formatBibTeX(), nil
	case FormatDataCite:
		return c.formatDataCite()
	}
	return "", errcode.New(errcode.Invalid, "format %.80q is neither %q nor %q", format, FormatBibTeX, FormatDataCite)
}

func (c Citation) getPublisher() string {
	_, site, _ := strings.Cut(c.Owner, "@")
	return site
}

// texEscaper writes braces as commands, because BibTeX counts escaped braces too.
var texEscaper = strings.NewReplacer(`\`, `\textbackslash{}`, "{", `\textbraceleft{}`, "}", `\textbraceright{}`,
	"~", `\textasciitilde{}`, "^", `\textasciicircum{}`, "<", `\textless{}`, ">", `\textgreater{}`,
	"&", `\&`, "%", `\%`, "$", `\$`, "#", `\#`, "_", `\_`)

// doiEscaper encodes what would end a verbatim field.
var doiEscaper = strings.NewReplacer("{", "%7B", "}", "%7D", `\`, "%5C")

func (c Citation) formatBibTeX() string {
	var authors []string
	for _, creator := range c.Creators {
		authors = append(authors, formatBibTeXName(creator))
	}
	var entry strings.Builder
	fmt.Fprintf(&entry, "@misc{%s-%s,\n", c.Project, c.Tag.Name)
	for _, field := range [][2]string{
		{"author", strings.Join(authors, " and ")}, {"title", "{" + texEscaper.Replace(c.Title) + "}"},
		{"year", strconv.Itoa(c.Tag.Time.UTC().Year())}, {"publisher", texEscaper.Replace(c.getPublisher())},
		{"version", texEscaper.Replace(c.Tag.Name)}, {"doi", doiEscaper.Replace(c.DOI)},
		{"keywords", texEscaper.Replace(strings.Join(c.Keywords, ", "))}, {"copyright", c.License},
		{"note", texEscaper.Replace(fmt.Sprintf("Dataset. fedstore project %s, tag %s, BLAKE3 manifest hash %s", c.Project, c.Tag.Name, c.Tag.ManifestHash))},
	} {
		if field[1] != "" {
			fmt.Fprintf(&entry, "  %-9s = {%s},\n", field[0], field[1])
		}
	}
	return entry.String() + "}\n"
}

// dataCiteElement is an element with text and attributes.
type dataCiteElement struct {
	Text       string     `xml:",chardata"`
	Attributes []xml.Attr `xml:",any,attr"`
}

// newElement takes the names and values of attributes in turn.
func newElement(text string, attributes ...string) dataCiteElement {
	element := dataCiteElement{Text: text}
	for pair := range slices.Chunk(attributes, 2) {
		element.Attributes = append(element.Attributes, xml.Attr{Name: xml.Name{Local: pair[0]}, Value: pair[1]})
	}
	return element
}

type dataCiteCreator struct {
	Name string `xml:"creatorName"`
}

type dataCiteResource struct {
	XMLName              xml.Name          `xml:"http://datacite.org/schema/kernel-4 resource"`
	InstanceNamespace    string            `xml:"xmlns:xsi,attr"`
	SchemaLocation       string            `xml:"xsi:schemaLocation,attr"`
	Identifier           dataCiteElement   `xml:"identifier"`
	Creators             []dataCiteCreator `xml:"creators>creator"`
	Title                string            `xml:"titles>title"`
	Publisher            string            `xml:"publisher"`
	PublicationYear      int               `xml:"publicationYear"`
	ResourceType         dataCiteElement   `xml:"resourceType"`
	Subjects             []string          `xml:"subjects>subject"`
	Date                 dataCiteElement   `xml:"dates>date"`
	AlternateIdentifiers []dataCiteElement `xml:"alternateIdentifiers>alternateIdentifier"`
	Size                 string            `xml:"sizes>size"`
	Version              string            `xml:"version"`
	Rights               []dataCiteElement `xml:"rightsList>rights"`
	Descriptions         []dataCiteElement `xml:"descriptions>description"`
}

// unassignedDOI is DataCite's standard value for an identifier that is to be assigned.
const unassignedDOI = "(:tba)"

func (c Citation) formatDataCite() (string, error) {
	resource := dataCiteResource{
		InstanceNamespace: "http://www.w3.org/2001/XMLSchema-instance",
		SchemaLocation:    "http://datacite.org/schema/kernel-4 https://schema.datacite.org/meta/kernel-4.5/metadata.xsd",
		Identifier:        newElement(cmp.Or(c.DOI, unassignedDOI), "identifierType", "DOI"),
		Title:             c.Title, Publisher: c.getPublisher(), PublicationYear: c.Tag.Time.UTC().Year(),
		ResourceType: newElement("Dataset", "resourceTypeGeneral", "Dataset"), Subjects: c.Keywords,
		Date: newElement(c.Tag.Time.UTC().Format(time.DateOnly), "dateType", "Issued"),
		AlternateIdentifiers: []dataCiteElement{
			newElement(names.JoinTaggedName(c.Project, c.Tag.Name), "alternateIdentifierType", "fedstore tag"),
			newElement(c.Tag.ManifestHash, "alternateIdentifierType", "BLAKE3 manifest hash"),
		},
		Size: fmt.Sprintf("%d files", c.Tag.FileCount), Version: c.Tag.Name,
	}
	for _, creator := range c.Creators {
		name, _ := cutBraces(creator)
		resource.Creators = append(resource.Creators, dataCiteCreator{name})
	}
	if c.License != "" {
		resource.Rights = []dataCiteElement{newElement(c.License,
			"rightsIdentifier", c.License, "rightsIdentifierScheme", "SPDX", "schemeURI", "https://spdx.org/licenses/")}
	}
	if c.Abstract != "" {
		resource.Descriptions = []dataCiteElement{newElement(c.Abstract, "descriptionType", "Abstract")}
	}
	encoded, err := xml.MarshalIndent(resource, "", "  ")
	return xml.Header + string(encoded) + "\n", err
}
