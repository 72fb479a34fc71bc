package restore_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
)

type backupStatus struct {
	Sites []struct {
		BackupAgeSeconds *float64 `json:"backup_age_seconds"`
	}
	Warnings []struct{ Kind string }
}

func (f *federation) waitForBackupStatus(hasBackup, isOverdue bool) {
	simtest.WaitUntil(f.t, func() error {
		var status backupStatus
		err := f.runAdminCommand(owner, &status, "status")
		hasWarning := slices.Contains(status.Warnings, struct{ Kind string }{"backup_overdue"})
		if err == nil && (hasWarning != isOverdue || (status.Sites[0].BackupAgeSeconds != nil) != hasBackup) {
			err = fmt.Errorf("the status is %+v", status)
		}
		return err
	})
}

func TestCoreTakesItsOwnBackups(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 1, 2)
	f.RunAsUser(t, owner, "project", "create", "study")
	require.NoError(t, f.KillTarget(t.Context(), owner+"-core"))
	var directories []string
	var metricsAddress string
	require.NoError(t, config.UpdateNode(f.getConfigPath(owner, "core"), func(node *config.Node) {
		node.BackupInterval, metricsAddress = "1s", node.MetricsAddress
		for _, directory := range node.StateDirectories {
			directories = append(directories, filepath.Join(directory, "backups"))
		}
	}))
	// A file in place of each directory makes every backup fail.
	for _, directory := range directories {
		require.NoError(t, os.WriteFile(directory, nil, 0o600))
	}
	require.NoError(t, f.StartTarget(t.Context(), owner+"-core"))
	f.waitForBackupStatus(false, true)
	for _, directory := range directories {
		require.NoError(t, os.Remove(directory))
	}
	f.waitForBackupStatus(true, false)
	require.NotEmpty(t, metricsAddress)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+metricsAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := new(http.Transport).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), "\nfedstore_backup_age_seconds")

	require.NoError(t, f.KillTarget(t.Context(), owner+"-core"))
	var paths []string
	for _, directory := range directories {
		found, err := filepath.Glob(filepath.Join(directory, "*.backup"))
		require.NoError(t, err)
		paths = append(paths, found...)
	}
	require.NotEmpty(t, paths)
	f.restoreBackup(owner, paths[0])
	simtest.WaitUntil(t, func() error {
		return f.RunJSON(t.Context(), f.GetUserProfile(owner), &struct{}{}, "project", "show", "study")
	})
}
