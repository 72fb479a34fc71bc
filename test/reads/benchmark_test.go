package reads

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// comparer is a writer that fails at the first byte that is not expected.
type comparer struct{ expected []byte }

func (c *comparer) Write(data []byte) (int, error) {
	if !bytes.HasPrefix(c.expected, data) {
		return 0, fmt.Errorf("wrong data within the last %d bytes", len(c.expected))
	}
	c.expected = c.expected[len(data):]
	return len(data), nil
}

// BenchmarkInterfaces reads a small and a large file of another site over unshaped links. The times of
// cat and curl include the start of a process, and its connections. It needs curl 7.75 or later.
func BenchmarkInterfaces(b *testing.B) {
	sizes, files := []int{4 << 10, 512 << 20}, map[string][]byte{}
	for _, size := range sizes {
		files[strconv.Itoa(size)] = simtest.GenerateBytes(1, size)
	}
	federation := startStudy(b, files)
	profile := federation.GetUserProfile(readerSite)
	reader, err := client.Open(profile, client.Options{})
	require.NoError(b, err)
	defer reader.Close()
	s3 := issueCredentials(b, federation)

	runCommand := func(command *exec.Cmd, output io.Writer) error {
		command.Stdout, command.Stderr = output, os.Stderr
		return command.Run()
	}
	readers := map[string]func(path string, source client.Source, output io.Writer) error{
		"go": func(path string, source client.Source, output io.Writer) error {
			file, err := reader.OpenFile(b.Context(), client.Target{Name: "study", Path: path}, client.OpenOptions{Source: source})
			if err == nil {
				_, err = file.WriteRange(b.Context(), output, 0, client.ToEnd)
			}
			return err
		},
		"cat": func(path string, source client.Source, output io.Writer) error {
			return runCommand(federation.NewCommand(b.Context(), profile, "cat", "study:"+path, "--source", string(source)), output)
		},
		"s3": func(path string, _ client.Source, output io.Writer) error {
			return runCommand(exec.CommandContext(b.Context(), "curl", "-sSf", "--noproxy", "*", "--cacert", s3.CAFile, "--aws-sigv4", "aws:amz:any:s3",
				"-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-u", s3.AccessKeyID+":"+s3.SecretAccessKey, s3.Endpoint+"/study/"+path), output)
		},
	}
	for _, route := range []struct {
		name   string
		source client.Source
	}{{"go", client.SourceOrigin}, {"go", client.SourceDurable}, {"cat", client.SourceOrigin}, {"cat", client.SourceDurable}, {"s3", client.SourceAuto}} {
		for _, size := range sizes {
			name := strconv.Itoa(size)
			b.Run(filepath.Join(route.name, string(route.source), name), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					output := &comparer{expected: files[name]}
					require.NoError(b, readers[route.name]("data/"+name, route.source, output))
					require.Zero(b, len(output.expected))
				}
			})
		}
	}
}
