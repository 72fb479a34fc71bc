package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestBibTeXKeepsNamesWhole(t *testing.T) {
	for creator, expected := range map[string]string{
		"Valley University, Department of Biology": "{Valley University, Department of Biology}",
		"Universität Nordtal, Biologie":            "{Universität Nordtal, Biologie}",
		"Soilworks, Inc.":                          "{Soilworks, Inc.}",
		"{Open Soil, North}":                       "{Open Soil, North}",
		"Doe,":                                     "{Doe,}",
		"Service, Robert":                          "Service, Robert",
		"van der Berg, Anna Maria":                 "van der Berg, Anna Maria",
		"Zola, Émile":                              `Zola, {\'E}mile`,
		"Zola,E\u0301mile":                         `Zola,{\'E}mile`,
		"Saïd, Jean-Éric Šimon":                    `Sa{\"i}d, Jean-{\'E}ric {\v S}imon`,
		"García, Łukasz":                           `García, {\relax Ł}ukasz`,
		"Doe, (Øy) Иван":                           `Doe, ({\relax Ø}y) {\relax И}ван`,
	} {
		citation := newTestCitation()
		citation.Creators = []string{creator}
		actual, err := citation.Format(FormatBibTeX)
		require.NoError(t, err)
		require.Contains(t, actual, "author    = {"+expected+"},\n")
	}
	citation := newTestCitation()
	citation.Creators = []string{"{Open Soil, North}"}
	actual, err := citation.Format(FormatDataCite)
	require.NoError(t, err)
	require.Contains(t, actual, "<creatorName>Open Soil, North<")
}

func TestDescriptionIsTakenAsPasted(t *testing.T) {
	creators := []string{"Doe, Jane\r"}
	actual := &pb.ProjectDescription{
		Title: "\ufeffSoil\r", Abstract: "\ufeffOne.\r\n\r\nTwo.\rThree.\vFour.\r", License: "MIT\u00a0", Creators: creators, Keywords: []string{" soil\n"},
	}
	require.NoError(t, normalizeDescription(actual))
	require.Equal(t, Description{
		Title: "Soil", Abstract: "One.\n\nTwo.\nThree.\nFour.", License: "MIT", Creators: []string{"Doe, Jane"}, Keywords: []string{"soil"},
	}, toDescription(actual))
	require.Equal(t, []string{"Doe, Jane\r"}, creators)

	for _, pasted := range []string{
		"10.1234/soil(2026)7\r", "doi:10.1234/soil(2026)7", "DOI: 10.1234/soil(2026)7", "https://doi.org/10.1234/soil%282026%297",
		"http://dx.doi.org/10.1234%2Fsoil(2026)7", "doi.org/10.1234/soil(2026)7?utm_source=mail#top", "doi: HTTPS://www.doi.org/10.1234/soil(2026)7",
	} {
		actual := &pb.ProjectDescription{Doi: pasted}
		require.NoError(t, normalizeDescription(actual))
		require.Equal(t, "10.1234/soil(2026)7", actual.Doi, pasted)
	}
	require.Equal(t, KindInvalid, GetErrorKind(normalizeDescription(&pb.ProjectDescription{Doi: "https://doi.org/10.1234/50%"})))
}

func TestDOIURLKeepsAFinalNumberSign(t *testing.T) {
	const expected = "10.1002/(SICI)1099-050X(199823/24)37:3/4<197::AID-HRM2>3.0.CO;2-#"
	for _, pasted := range []string{expected, "https://doi.org/" + expected, "https://doi.org/" + expected[:len(expected)-1] + "%23"} {
		actual, err := parseDOI(pasted)
		require.NoError(t, err)
		require.Equal(t, expected, actual, pasted)
	}
}
