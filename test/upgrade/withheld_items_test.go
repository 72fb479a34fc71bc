package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionWithAWithheldItemIsNeitherTaggedNorFrozen(t *testing.T) {
	t.Parallel()
	c := publishLinkedCollection(t, releases[1], []string{"notes", "objects/kept", "objects/dropped"}, map[string]string{"link": "objects"})
	c.createProject("study", "survey:notes", "survey:link")
	c.changeProject("remove", "study", "survey/link")
	c.upgradeStopped(t)

	owner := c.GetUserProfile(originSite)
	failures := string(c.RequireExit(t, 3, owner, "protect", "study:").Stderr)
	c.RunAsUser(t, originSite, "protect", "study:survey/notes")
	for _, arguments := range [][]string{{"project", "tag", "study", "first"}, {"project", "freeze", "study", "--allow-unprotected"}} {
		require.Contains(t, string(c.RequireExit(t, 3, owner, arguments...).Stderr), "withheld")
	}
	require.Contains(t, failures, "survey/objects/kept")
	c.changeProject("add", "study", "survey:objects/kept")
	c.changeProject("remove", "study", "survey/objects/dropped")
	require.NotContains(t, string(c.RunAsUser(t, originSite, "protect", "study:").Stderr), "withheld")
	c.changeProject("freeze", "study")
	c.requireRead(0, "study", "objects/kept")
}

func TestPathsThatVersion3AddedByNameAreNotWithheld(t *testing.T) {
	t.Parallel()
	paths, targets := []string{"notes"}, []string{}
	for i := range 300 {
		paths, targets = append(paths, fmt.Sprintf("many/%03d", i)), append(targets, fmt.Sprintf("survey:many/%03d", i))
	}
	c := publishLinkedCollection(t, releases[2], paths, map[string]string{"link": "notes"})
	c.RunAsUser(t, originSite, "protect", "survey:")
	c.createProject("plain", targets...)
	c.changeProject("remove", "plain", "survey/many/000")
	c.changeProject("freeze", "plain")
	c.createProject("linked", targets...)
	c.changeProject("add", "linked", "survey:link", "survey:notes")
	c.changeProject("tag", "linked", "first")
	c.upgradeStopped(t)

	c.createProject("backfilled", "survey:link")
	c.requireRead(0, "plain", "many/299")
	c.requireRead(0, "linked@first", "many/299")

	// A confirmation of more paths than one history record holds takes several log entries.
	c.changeProject(append([]string{"add", "linked", "--confirm-withheld"}, targets...)...)
	require.Contains(t, string(c.RunAsUser(t, originSite, "audit", "linked", "--json").Stdout), `"confirm-items"`)
}

func TestWithheldItemIsConfirmedWithoutChangingAnyVersion(t *testing.T) {
	t.Parallel()
	c := publishLinkedCollection(t, releases[1], []string{"notes", "objects/changed", "objects/deleted", "objects/other"},
		map[string]string{"link": "objects"})
	c.RunAsUser(t, originSite, "protect", "survey:")
	for _, project := range []string{"frozen", "tagged"} {
		c.createProject(project, "survey:notes", "survey:link")
		c.changeProject("remove", project, "survey/link")
	}
	c.changeProject("freeze", "frozen")
	c.changeProject("tag", "tagged", "first")
	require.NoError(t, os.Remove(filepath.Join(c.directory, "objects/deleted")))
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "objects/changed"), []byte("other content"), 0o600))
	c.RunAsUser(t, originSite, "publish", c.directory, "--name", "survey")
	c.upgradeStopped(t)
	c.killNodes(t, originSite, "agent")

	owner := c.GetUserProfile(originSite)
	c.RequireExit(t, 3, owner, "project", "add", "frozen", "survey:notes")
	c.RequireExit(t, 3, c.GetUserProfile(linkReaderSite), "project", "add", "tagged", "survey:objects", "--confirm-withheld")
	c.RequireExit(t, 3, owner, "project", "add", "tagged", "survey:absent", "--confirm-withheld")
	c.requireRead(3, "frozen", "objects/changed")
	for range 2 {
		c.changeProject("add", "frozen", "survey:objects/changed", "survey:objects/deleted")
		c.changeProject("add", "tagged", "survey:objects/changed", "survey:objects/deleted", "--confirm-withheld")
	}
	for _, version := range []string{"frozen", "tagged", "tagged@first"} {
		c.requireRead(0, version, "objects/changed")
		c.requireRead(0, version, "objects/deleted")
		c.requireRead(3, version, "objects/other")
	}
	c.changeProject("remove", "frozen", "survey/objects/changed")
	c.changeProject("add", "frozen", "survey:objects")
	c.requireRead(0, "frozen", "objects/other")
	c.requireRead(3, "frozen", "objects/changed")
}
