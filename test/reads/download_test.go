package reads

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// BenchmarkDownloads copies files of 512 MiB, 64 MiB and 8 KiB to a directory with fetch, rclone, the AWS
// CLI and curl (one stream), each at its default settings. The source "memory" is a server that does
// nothing but TLS, which shows the limit of each S3 client. Each copy has new S3 keys, so the gateway
// records every version.
func BenchmarkDownloads(b *testing.B) {
	files := map[string][]byte{}
	for i := range 4 {
		files[fmt.Sprint("large/", i)] = simtest.GenerateBytes(byte(i), 512<<20)
		files[fmt.Sprint("medium/", i)] = simtest.GenerateBytes(byte(4+i), 64<<20)
	}
	for i := range 500 {
		files[fmt.Sprint("small/", i)] = simtest.GenerateBytes(0, 8<<10+i)
	}
	federation, memoryServer := startStudy(b, files), startMemoryServer(b, files)
	for _, source := range []string{"memory", "origin", "durable"} {
		if source == "durable" {
			require.NoError(b, federation.KillTarget(b.Context(), ownerSite+"-agent"))
		}
		for _, shape := range []string{"large", "medium", "small"} {
			for _, program := range []string{"fetch", "rclone", "aws", "curl"} {
				if program == "fetch" && source == "memory" || program == "curl" && shape == "small" {
					continue
				}
				b.Run(filepath.Join(source, shape, program), func(b *testing.B) {
					timeDownloads(b, federation, files, shape, func(outputDirectory string) *exec.Cmd {
						switch {
						case program == "fetch":
							return federation.NewCommand(b.Context(), federation.GetUserProfile(readerSite), "fetch", "study:data/"+shape, outputDirectory, "--source", source)
						case source == "memory":
							return newCopyCommand(b, program, memoryServer, "data/"+shape, outputDirectory)
						default:
							return newCopyCommand(b, program, issueCredentials(b, federation), "data/"+shape, outputDirectory)
						}
					})
				})
			}
		}
	}
}

// timeDownloads checks every file of shape after each command, and reports the CPU time of all nodes.
func timeDownloads(b *testing.B, federation *simtest.Federation, files map[string][]byte, shape string, newCommand func(outputDirectory string) *exec.Cmd) {
	var cpuSeconds float64
	for b.Loop() {
		b.StopTimer()
		outputDirectory := b.TempDir()
		require.NoError(b, exec.CommandContext(b.Context(), "sync", "-f", outputDirectory).Run())
		command, startSeconds := newCommand(outputDirectory), getNodeCPUSeconds(b, federation)
		b.StartTimer()
		output, err := command.CombinedOutput()
		b.StopTimer()
		require.NoError(b, err, "%s", output)
		cpuSeconds += getNodeCPUSeconds(b, federation) - startSeconds
		for path, expected := range files {
			if filepath.Dir(path) == shape {
				requireContent(b, filepath.Join(outputDirectory, "data", path), expected)
			}
		}
		require.NoError(b, os.RemoveAll(outputDirectory))
		b.StartTimer()
	}
	b.ReportMetric(cpuSeconds/float64(b.N), "node-cpu-s/op")
}

func requireContent(b *testing.B, path string, expected []byte) {
	file, err := os.Open(path)
	require.NoError(b, err)
	defer file.Close()
	output := &comparer{expected: expected}
	_, err = file.WriteTo(output)
	require.NoError(b, err, path)
	require.Zero(b, len(output.expected), path)
}

func getNodeCPUSeconds(b *testing.B, federation *simtest.Federation) (seconds float64) {
	status, err := federation.GetStatus()
	require.NoError(b, err)
	for _, site := range status.Sites {
		for _, process := range site.Processes {
			seconds += process.CPUSeconds
		}
	}
	return seconds
}

// newCopyCommand copies prefix of the study to the same path in outputDirectory.
func newCopyCommand(b *testing.B, program string, credentials s3Credentials, prefix, outputDirectory string) *exec.Cmd {
	if _, err := exec.LookPath(program); err != nil {
		b.Skip(err)
	}
	arguments := map[string][]string{
		"rclone": {
			"--s3-provider=Other", "--s3-endpoint", credentials.Endpoint, "--ca-cert", credentials.CAFile,
			"--s3-access-key-id", credentials.AccessKeyID, "--s3-secret-access-key", credentials.SecretAccessKey, "copy", ":s3:study/" + prefix,
		},
		"aws": {"--endpoint-url", credentials.Endpoint, "--ca-bundle", credentials.CAFile, "s3", "cp", "--only-show-errors", "--recursive", "s3://study/" + prefix},
		"curl": {
			"-sSf", "--cacert", credentials.CAFile, "--aws-sigv4", "aws:amz:any:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
			"-u", credentials.AccessKeyID + ":" + credentials.SecretAccessKey, credentials.Endpoint + "/study/" + prefix + "/[0-3]",
			"--create-dirs", "-o", "#1", "--output-dir",
		},
	}[program]
	command := exec.CommandContext(b.Context(), program, append(arguments, filepath.Join(outputDirectory, prefix))...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + b.TempDir(), "AWS_DEFAULT_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + credentials.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + credentials.SecretAccessKey,
	}
	return command
}

// startMemoryServer serves files as the study, with flat listings and without authentication.
func startMemoryServer(b *testing.B, files map[string][]byte) s3Credentials {
	modificationTime := time.Now().UTC()
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if data, isFound := files[strings.TrimPrefix(request.URL.Path, "/study/data/")]; isFound {
			response.Header().Set("ETag", `"version"`)
			http.ServeContent(response, request, "", modificationTime, bytes.NewReader(data))
			return
		}
		if !request.URL.Query().Has("prefix") {
			http.NotFound(response, request)
			return
		}
		listing := []byte("<ListBucketResult><IsTruncated>false</IsTruncated>")
		for _, path := range slices.Sorted(maps.Keys(files)) {
			if strings.HasPrefix("data/"+path, request.URL.Query().Get("prefix")) {
				listing = fmt.Appendf(listing, `<Contents><Key>data/%s</Key><Size>%d</Size><ETag>"version"</ETag><LastModified>%s</LastModified></Contents>`,
					path, len(files[path]), modificationTime.Format(time.RFC3339))
			}
		}
		_, _ = response.Write(append(listing, "</ListBucketResult>"...))
	}))
	b.Cleanup(server.Close)
	caFile := filepath.Join(b.TempDir(), "ca.pem")
	require.NoError(b, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return s3Credentials{Endpoint: server.URL, AccessKeyID: "unused", SecretAccessKey: "unused", CAFile: caFile}
}
