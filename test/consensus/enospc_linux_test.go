package consensus

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The federation has one site, so no other replica can supply what the core loses.
func TestCoreWithFullDisksExitsWithAnErrorAndLosesNothing(t *testing.T) {
	if !simtest.RunInMountNamespace(t) {
		return
	}
	const core, diskSize = origin + "-core", 16 << 20
	federation := simtest.Start(t, sim.NewTopology(1))
	var diskPaths []string
	require.NoError(t, federation.KillTarget(t.Context(), origin))
	for _, disk := range getMetadataDisks(t, federation, origin) {
		simtest.MoveToTmpfs(t, disk.Path, diskSize)
		diskPaths = append(diskPaths, disk.Path)
	}
	require.NoError(t, federation.StartTarget(t.Context(), origin))
	projects := []string{"before"}
	federation.RunAsUser(t, origin, "project", "create", projects[0])

	attemptCount := 0
	for exitCount := 1; exitCount <= 3; exitCount++ {
		simtest.SetFreeBytes(t, diskPaths, 0)
		require.NoError(t, federation.StartTarget(t.Context(), core))
		simtest.WaitUntil(t, func() error {
			for _, process := range getSites(t, federation)[0].Processes {
				if process.Name == core && process.PID == 0 {
					return nil
				}
			}
			attemptCount++
			project := fmt.Sprint("project", attemptCount)
			if _, err := federation.RunCommand(t.Context(), federation.GetUserProfile(origin), "project", "create", project, "--timeout", "2s"); err == nil {
				projects = append(projects, project)
			}
			return fmt.Errorf("%s is running after %d writes", core, attemptCount)
		})
		log, err := os.ReadFile(filepath.Join(federation.Directory, "logs", core+".log"))
		require.NoError(t, err)
		require.False(t, bytes.Contains(log, []byte("panic")), "%s", log)
		messages := regexp.MustCompile(`(?m)^fedstore: .*`).FindAllString(string(log), -1)
		require.Len(t, messages, exitCount)
		t.Log(messages[exitCount-1])
		for _, expected := range append([]string{syscall.ENOSPC.Error()}, diskPaths...) {
			require.Contains(t, messages[exitCount-1], expected)
		}
	}

	simtest.SetFreeBytes(t, diskPaths, diskSize)
	require.NoError(t, federation.StartTarget(t.Context(), core))
	for _, project := range projects {
		federation.RunAsUser(t, origin, "project", "show", project)
	}
	federation.RunAsUser(t, origin, "project", "create", "after")
	waitForEqualReplicas(t, federation)
}
