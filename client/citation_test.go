package client

import (
	"encoding/xml"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestCitation() Citation {
	return Citation{
		Project: "study", Owner: "alice@site01",
		Tag: Tag{Name: "v1_0", Time: time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC), FileCount: 2, ManifestHash: "00ff"},
		Description: Description{
			Title: `50% of <Böden> & {\x`, Abstract: "One.\nTwo.", Creators: []string{"Doe, Jane", "Food and Soil, Inc.", "Valley Institute"},
			Keywords: []string{"soil", "C#"}, License: "CC-BY-4.0", DOI: "10.1234/a_b",
		},
	}
}

func TestBibTeXKeepsUsersTextLiteral(t *testing.T) {
	actual, err := newTestCitation().Format(FormatBibTeX)
	require.NoError(t, err)
	require.Equal(t, `@misc{study-v1_0,
  author    = {Doe, Jane and {Food and Soil, Inc.} and {Valley Institute}},
  title     = {{50\% of \textless{}Böden\textgreater{} \& \textbraceleft{}\textbackslash{}x}},
  year      = {2030},
  publisher = {site01},
  version   = {v1\_0},
  doi       = {10.1234/a_b},
  keywords  = {soil, C\#},
  copyright = {CC-BY-4.0},
  note      = {Dataset. fedstore project study, tag v1\_0, BLAKE3 manifest hash 00ff},
}
`, actual)
}

// dataCiteSchemaVariable names DataCite's kernel-4.5/metadata.xsd, against which xmllint then validates each document.
const dataCiteSchemaVariable = "FEDSTORE_TEST_DATACITE_SCHEMA"

func TestDataCiteHasEveryMandatoryProperty(t *testing.T) {
	described, undescribed := newTestCitation(), newTestCitation()
	undescribed.Description = Description{}
	type properties struct {
		Identifier string   `xml:"identifier"`
		Creators   []string `xml:"creators>creator>creatorName"`
		Title      string   `xml:"titles>title"`
		Publisher  string   `xml:"publisher"`
		Year       int      `xml:"publicationYear"`
		Type       string   `xml:"resourceType"`
	}
	for citation, expected := range map[*Citation]properties{
		&described:   {described.DOI, described.Creators, described.Title, "site01", 2030, "Dataset"},
		&undescribed: {"(:tba)", []string{"alice@site01"}, "study", "site01", 2030, "Dataset"},
	} {
		document, err := citation.Format(FormatDataCite)
		require.NoError(t, err)
		var actual properties
		require.NoError(t, xml.Unmarshal([]byte(document), &actual))
		require.Equal(t, expected, actual)
		if schema := os.Getenv(dataCiteSchemaVariable); schema != "" {
			validation := exec.Command("xmllint", "--noout", "--nonet", "--schema", schema, "-")
			validation.Stdin = strings.NewReader(document)
			output, err := validation.CombinedOutput()
			require.NoError(t, err, "%s\n%s", output, document)
		}
	}
}
