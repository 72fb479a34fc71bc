package web

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each change keeps the size. The second sets an mtime before the last download, as a project's update can. The last
// three have the mtime of the third, or the next second.
func TestRepeatedSyncsLeaveTheCurrentContent(t *testing.T) {
	t.Parallel()
	for name, getArguments := range map[string]func(client *s3Client, directory string) []string{
		"s3cmd": func(client *s3Client, directory string) []string {
			host := strings.TrimPrefix(client.Endpoint, "https://")
			return []string{"--config", os.DevNull, "--host", host, "--host-bucket", host, "--ca-certs", client.CAFile,
				"--access_key", client.AccessKeyID, "--secret_key", client.SecretAccessKey, "sync", "s3://study/data/", directory + "/"}
		},
		"s5cmd": func(client *s3Client, directory string) []string {
			return []string{"--endpoint-url", client.Endpoint, "sync", "s3://study/data/*", directory + "/"}
		},
		"aws": func(client *s3Client, directory string) []string {
			return []string{"--profile", "fedstore", "--endpoint-url", client.Endpoint, "s3", "sync", "--exact-timestamps", "s3://study/data/", directory}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			program, files := findProgram(t, name), map[string][]byte{"constant": []byte("notes")}
			federation, directory, configPath := startFederation(t, 2, files), t.TempDir(), filepath.Join(t.TempDir(), "config")
			require.NoError(t, os.WriteFile(configPath, federation.RunAsUser(t, readerSite, "s3", "profile").Stdout, 0o600))
			runSync := func() []byte {
				client := newS3Client(t, federation, readerSite)
				command := newClientCommand(t.Context(), t, client, program, getArguments(client, directory)...)
				if name == "aws" { // Its --profile overrides the keys in the environment.
					command.Env = append(command.Env, "AWS_CONFIG_FILE="+configPath, "AWS_SECRET_ACCESS_KEY=unused")
				} else {
					command.Env = append(command.Env, "AWS_CA_BUNDLE="+client.CAFile)
				}
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
				requireFiles(t, directory, files)
				return output
			}
			start := time.Now()
			for i, mtimeOffset := range []time.Duration{8 * time.Hour, -time.Hour, 0, 0, 0, time.Second} {
				files["dose"] = fmt.Append(nil, "dose=", i)
				root := federation.WriteFiles(t, "data", map[string][]byte{"dose": files["dose"]})
				mtime := start.Truncate(time.Second).Add(mtimeOffset - time.Second/2)
				require.NoError(t, os.Chtimes(filepath.Join(root, "dose"), mtime, mtime))
				federation.RunAsUser(t, ownerSite, "project", "update", "study")
				runSync()
			}
			if name == "aws" {
				require.Empty(t, string(runSync()), "nothing has changed")
			}
		})
	}
}

func TestLaterPagesHaveTheListingTimeOfTheFirst(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"a/file": {1}, "b": {2}, "c": {3}})
	reader := newS3Client(t, federation, readerSite)
	for _, query := range []string{"marker=", "list-type=2&continuation-token="} {
		var keys []string
		var firstReplyTime time.Time
		reader.clockSkew = -5 * time.Minute
		for position := ""; len(keys) < 2; reader.clockSkew += time.Minute {
			var page struct {
				NextMarker, NextContinuationToken string
				Contents                          []struct {
					Key          string
					LastModified time.Time
				}
			}
			target := "/study?max-keys=1&prefix=data%2F&delimiter=%2F&" + query + url.QueryEscape(position)
			response := reader.sendRequest(t, http.MethodGet, target, "User-Agent", "aws-sdk-go/1.44.298 (go1.22; linux; amd64)")
			require.Equal(t, http.StatusOK, response.status, "%s", response.body)
			require.NoError(t, xml.Unmarshal(response.body, &page))
			firstReplyTime = cmp.Or(firstReplyTime, time.Now().Add(reader.clockSkew))
			for _, object := range page.Contents {
				require.False(t, object.LastModified.After(firstReplyTime), object.Key)
				keys = append(keys, object.Key)
			}
			position = page.NextMarker + page.NextContinuationToken
		}
		require.Equal(t, []string{"data/b", "data/c"}, keys)
	}
}
