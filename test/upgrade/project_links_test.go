package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// linkedCollection is the collection "survey" of originSite. Each file has its path as its content.
type linkedCollection struct {
	*federation
	t         *testing.T
	directory string
}

const linkReaderSite = "site02"

func publishLinkedCollection(t *testing.T, previous release, paths []string, textByLink map[string]string) *linkedCollection {
	simtest.AcquireSlots(t, 5)
	c := &linkedCollection{federation: startReleasedFederation(t, newTopology(5, 3), previous.getExecutable(t)), t: t}
	files := map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(path)
	}
	c.directory = c.WriteFiles(t, "survey", files)
	for path, text := range textByLink {
		require.NoError(t, os.Symlink(text, filepath.Join(c.directory, path)))
	}
	c.RunAsUser(t, originSite, "publish", c.directory, "--name", "survey")
	return c
}

func (c *linkedCollection) changeProject(arguments ...string) {
	c.t.Helper()
	c.RunAsUser(c.t, originSite, append([]string{"project"}, arguments...)...)
}

func (c *linkedCollection) createProject(name string, targets ...string) {
	c.changeProject("create", name)
	c.RunAsUser(c.t, originSite, "grant", name, sim.GetUser(linkReaderSite))
	c.changeProject(append([]string{"add", name, "--links", "content"}, targets...)...)
}

func (c *linkedCollection) requireRead(expectedCode int, project, path string) {
	c.t.Helper()
	project, tag, _ := strings.Cut(project, "@")
	arguments := []string{"cat", project + ":survey/" + path}
	if tag != "" {
		arguments = append(arguments, "--tag", tag)
	}
	result := c.RequireExit(c.t, expectedCode, c.GetUserProfile(linkReaderSite), arguments...)
	require.Equal(c.t, expectedCode == 0, string(result.Stdout) == path)
}

func (c *linkedCollection) waitForWithheld(project string, expected ...string) {
	c.t.Helper()
	simtest.WaitUntil(c.t, func() error {
		var shown struct {
			Withheld []string `json:"withheld"`
		}
		require.NoError(c.t, c.RunAsUser(c.t, originSite, "project", "show", project, "--json").DecodeJSON(&shown))
		if !slices.Equal(expected, shown.Withheld) {
			return fmt.Errorf("%s withholds %q, expected %q", project, shown.Withheld, expected)
		}
		return nil
	})
}

func TestTargetFromVersion2IsSharedOnlyWhileANamedLinkReachesIt(t *testing.T) {
	t.Parallel()
	const exitDenied = 3
	paths, manyTargets := []string{"data/notes", "objects/present", "objects/saved", "objects/lost", "objects/cited"}, []string{}
	for i := range 300 {
		paths, manyTargets = append(paths, fmt.Sprintf("many/%03d", i)), append(manyTargets, fmt.Sprintf("survey:many/%03d", i))
	}
	c := publishLinkedCollection(t, releases[1], paths, map[string]string{
		"data/present": "../objects/present", "data/cited": "../objects/cited", "saved": "objects/saved", "lost": "objects/lost",
		"latest": "many", "figure": "latest/000",
	})
	c.createProject("study", "survey:data", "survey:saved")
	c.RunAsUser(t, originSite, "protect", "study:")
	c.changeProject("tag", "study", "first")
	c.changeProject("add", "study", "survey:lost", "--links", "content")
	c.createProject("alias", "survey:figure")
	c.requireRead(0, "alias", "many/001")
	c.createProject("plain", manyTargets...)
	c.changeProject("add", "plain", "survey:data/notes")
	c.createProject("mixed", append(manyTargets, "survey:data/present")...)
	require.NoError(t, os.Remove(filepath.Join(c.directory, "saved")))
	require.NoError(t, os.Remove(filepath.Join(c.directory, "lost")))
	c.upgradeStopped(t)

	c.waitForWithheld("study", "survey/objects/lost")
	c.requireRead(0, "study", "objects/saved")
	c.requireRead(exitDenied, "study", "objects/lost")
	c.changeProject("update", "study")
	c.requireRead(exitDenied, "study", "objects/lost")
	c.changeProject("add", "study", "survey:objects/lost")
	c.requireRead(0, "study", "objects/lost")
	c.requireRead(0, "plain", "many/299")
	c.requireRead(0, "alias", "many/000")
	c.requireRead(exitDenied, "alias", "many/001")

	// Beyond the 256 paths of the history, a named file and a target look alike.
	c.requireRead(0, "mixed", "many/299")
	c.changeProject("remove", "mixed", "survey/data/present")
	c.requireRead(exitDenied, "mixed", "many/299")
	c.changeProject(append([]string{"add", "mixed"}, manyTargets...)...)
	c.waitForWithheld("mixed", "survey/objects/present")

	c.killNodes(t, originSite, "agent")
	c.changeProject("remove", "study", "survey/data/present")
	c.requireRead(exitDenied, "study", "objects/present")
	c.requireRead(exitDenied, "study@first", "objects/present")
	c.changeProject("remove", "study", "survey/data/cited", "--tag", "first")
	c.requireRead(exitDenied, "study@first", "objects/cited")
	c.requireRead(0, "study", "objects/cited")
	c.requireRead(0, "study@first", "objects/saved")
}

func TestLinksOfAVersion3AgentResolveInTheProject(t *testing.T) {
	t.Parallel()
	c := publishLinkedCollection(t, releases[2], []string{"first/table", "first/other"},
		map[string]string{"all": "./run", "table": "run//table", "run": "first/"})
	c.upgradeStopped(t)
	c.killNodes(t, originSite, "agent")
	c.startNodes(t, releases[2].getExecutable(t), originSite, "agent")
	for path, text := range map[string]string{"all": "././run", "table": "run/./table", "run": "first//"} {
		require.NoError(t, os.Remove(filepath.Join(c.directory, path)))
		require.NoError(t, os.Symlink(text, filepath.Join(c.directory, path)))
	}
	c.requireChainThroughDeletedLink()
}

func TestLinksResolveInTheProjectBeforeVersion4IsActive(t *testing.T) {
	t.Parallel()
	c := publishLinkedCollection(t, releases[2], []string{"first/table", "first/other"},
		map[string]string{"all": "run", "table": "run/table", "run": "first"})
	c.restartNodes(t, simtest.GetExecutable(), originSite, allRoles...)
	c.requireChainThroughDeletedLink()
}

func (c *linkedCollection) requireChainThroughDeletedLink() {
	c.createProject("study", "survey:all")
	require.NoError(c.t, os.Remove(filepath.Join(c.directory, "run")))
	c.changeProject("add", "study", "survey:table", "--links", "content")
	c.requireRead(0, "study", "first/other")
	c.changeProject("remove", "study", "survey/all")
	c.requireRead(0, "study", "first/table")
	c.requireRead(3, "study", "first/other")
}
