package web

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// datasetSummary is the output of datasets.py. Length counts a store's steps or a table's rows.
type datasetSummary struct {
	Length    int    `json:"length"`
	NullCount int    `json:"null_count"`
	SHA256    string `json:"sha256"`
}

func TestUpdatedZarrAndParquetReadAsLocally(t *testing.T) {
	t.Parallel()
	python := os.Getenv("FEDSTORE_TEST_PYTHON")
	if python == "" {
		t.Skip("FEDSTORE_TEST_PYTHON is not set; 'make python' installs an interpreter for 'make test'")
	}
	federation := startFederation(t, 5, map[string][]byte{"README": []byte("a store and a table\n")})
	client, source := newS3Client(t, federation, readerSite), filepath.Join(federation.PublishRoot, "data")
	runScript := func(t *testing.T, action, location string) []byte {
		ctx, cancel := context.WithTimeout(t.Context(), simtest.Timeout)
		defer cancel()
		command := newClientCommand(ctx, t, client, python, "datasets.py", action, location)
		command.Env = append(command.Env, "AWS_ENDPOINT_URL="+client.Endpoint, "AWS_CA_BUNDLE="+client.CAFile,
			"PYTHONWARNINGS=ignore::UserWarning")
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err, "datasets.py %s %s", action, location)
		return output
	}

	for i, dataset := range []struct {
		name, createAction, changeAction, summarizeAction string
		initialLength, changedLength                      int
	}{
		{"climate.zarr", "create-store", "append-steps", "summarize-store", 5, 15},
		{"table", "create-table", "rewrite-partition", "summarize-table", 2000, 2000},
	} {
		t.Run(dataset.name, func(t *testing.T) {
			localPath, url := filepath.Join(source, dataset.name), "s3://study/data/"+dataset.name
			readSummary := func(location string) (summary datasetSummary) {
				require.NoError(t, json.Unmarshal(runScript(t, dataset.summarizeAction, location), &summary))
				return summary
			}
			runScript(t, dataset.createAction, localPath)
			federation.RunAsUser(t, ownerSite, "publish", source, "--name", "data")
			federation.RunAsUser(t, ownerSite, "project", "add", "study", "data:"+dataset.name)
			initial := readSummary(localPath)
			require.Equal(t, dataset.initialLength, initial.Length)
			require.Equal(t, initial, readSummary(url))
			tag := fmt.Sprint("v", i)
			federation.RunAsUser(t, ownerSite, "protect", "study:")
			federation.RunAsUser(t, ownerSite, "project", "tag", "study", tag)

			runScript(t, dataset.changeAction, localPath)
			federation.RunAsUser(t, ownerSite, "publish", source, "--name", "data")
			federation.RunAsUser(t, ownerSite, "project", "update", "study")
			changed := readSummary(localPath)
			require.Equal(t, dataset.changedLength, changed.Length)
			require.Zero(t, changed.NullCount)
			require.NotEqual(t, initial.SHA256, changed.SHA256)
			require.Equal(t, changed, readSummary(url))
			require.Equal(t, initial, readSummary("s3://study_"+tag+"/data/"+dataset.name))
		})
	}
}
