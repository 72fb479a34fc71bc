// Package manual checks that the documents name only what exists.
package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^)#: ]*)(?:#([^) ]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readFile(t *testing.T, name string) string {
	data, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(data)
}

func listFiles(t *testing.T, suffix string, roots ...string) (names []string) {
	for _, root := range roots {
		require.NoError(t, fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, suffix) {
				names = append(names, name)
			}
			return err
		}))
	}
	return names
}

// listAnchors returns the fragment identifiers of a document's headings.
func listAnchors(t *testing.T, name string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(readFile(t, name), ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksWorkInTheReleaseArchive(t *testing.T) {
	archived := strings.Fields(regexp.MustCompile(`(?m)^DOCUMENTS = (.*)$`).FindStringSubmatch(readFile(t, "Makefile"))[1])
	for _, name := range listFiles(t, ".md", archived...) {
		for _, link := range linkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(readFile(t, name), ""), -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			root, _, _ := strings.Cut(target, "/")
			_, err := fs.Stat(repository, target)
			if err != nil || !slices.Contains(archived, root) {
				t.Errorf("%s links to %s, which the archive lacks", name, target)
			} else if anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s links to #%s, which %s lacks", name, anchor, target)
			}
		}
	}
}

func TestNamedTestsExist(t *testing.T) {
	exists, definitionPattern := map[string]bool{}, regexp.MustCompile(`(?m)^func (\w+)\(`)
	for _, name := range listFiles(t, "_test.go", "bench", "client", "internal", "test") {
		for _, definition := range definitionPattern.FindAllStringSubmatch(readFile(t, name), -1) {
			exists[definition[1]] = true
		}
	}
	for _, name := range listFiles(t, ".md", "README.md", "docs") {
		for _, mention := range regexp.MustCompile("`((?:Test|Fuzz|Benchmark)[A-Z]\\w*)[`/]").FindAllStringSubmatch(readFile(t, name), -1) {
			assert.True(t, exists[mention[1]], "%s names %s", name, mention[1])
		}
	}
}
