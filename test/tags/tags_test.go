// Package tags tests tags, freezes, withdrawals and their holds on real processes.
package tags

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
)

// The contributor owns the collections, the manager owns some projects, and the reader has grants.
const contributor, manager, reader = "site01", "site02", "site03"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// study has the collection name, whose files are all in the project name+"-study" of its owner.
type study struct {
	*simtest.Federation
	t                       *testing.T
	name, project, rootPath string
}

func TestTagsAndWithdrawals(t *testing.T) {
	topology := sim.Topology{RoundTripMS: new(1.0), RetentionPeriod: "1s"}
	for i := range 5 {
		topology.Sites = append(topology.Sites, sim.SiteTopology{Name: fmt.Sprintf("site%02d", i+1), DiskCount: new(3)})
	}
	federation := simtest.Start(t, topology)
	for name, check := range map[string]func(*study){
		"versions": (*study).checkVersions, "withdrawal": (*study).checkWithdrawal, "frozen": (*study).checkFrozenProject,
		"unprotected": (*study).checkUnprotected, "notices": (*study).checkNotices, "dropped": (*study).checkDroppedFile,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(&study{Federation: federation, t: t, name: name, project: name + "-study"})
		})
	}
}

// runCommand requires the exit code, and returns standard output and standard error.
func (s *study) runCommand(expectedCode int, site string, arguments ...string) (string, string) {
	s.t.Helper()
	result := s.RequireExit(s.t, expectedCode, s.GetUserProfile(site), arguments...)
	return string(result.Stdout), string(result.Stderr)
}

func (s *study) getOutput(site string, arguments ...string) string {
	s.t.Helper()
	output, _ := s.runCommand(0, site, arguments...)
	return output
}

func (s *study) requireMessage(expectedCode int, expected, site string, arguments ...string) {
	s.t.Helper()
	_, messages := s.runCommand(expectedCode, site, arguments...)
	require.Contains(s.t, messages, expected)
}

func (s *study) protectFiles(files map[string]string) {
	contents := map[string][]byte{}
	for path, text := range files {
		contents[path] = []byte(text)
	}
	s.rootPath = s.WriteFiles(s.t, s.name, contents)
	s.getOutput(contributor, "publish", s.rootPath, "--name", s.name)
	s.getOutput(contributor, "protect", s.name+":")
}

func (s *study) createProject(owner string, files map[string]string) {
	s.protectFiles(files)
	s.getOutput(owner, "project", "create", s.project)
	if owner != contributor {
		s.getOutput(owner, "grant", s.project, sim.GetUser(contributor), "--role", "manager")
	}
	s.getOutput(contributor, "project", "add", s.project, s.name+":")
	s.getOutput(owner, "grant", s.project, sim.GetUser(reader))
}

// requireFetch fetches the project as the reader, compares the collection's files, and returns the messages.
func (s *study) requireFetch(expectedCode int, expected map[string]string, flags ...string) string {
	s.t.Helper()
	outputDirectory, actual := s.t.TempDir(), map[string]string{}
	arguments := append([]string{"fetch", s.project + ":", outputDirectory}, flags...)
	_, messages := s.runCommand(expectedCode, reader, arguments...)
	tree := os.DirFS(filepath.Join(outputDirectory, s.name))
	require.NoError(s.t, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := fs.ReadFile(tree, path)
		actual[path] = string(text)
		return err
	}))
	require.Equal(s.t, expected, actual)
	return messages
}

func (s *study) getTarget(path string) string { return s.project + ":" + s.name + "/" + path }

func (s *study) checkVersions() {
	first := map[string]string{"kept": "kept", "table/changed": "first"}
	s.createProject(contributor, first)
	manifest := s.getOutput(reader, "project", "manifest", s.project)
	s.runCommand(3, reader, "project", "tag", s.project, "v1")
	s.getOutput(contributor, "project", "tag", s.project, "v1")
	s.getOutput(contributor, "project", "tag", s.project, "v1")

	s.protectFiles(map[string]string{"table/changed": "second", "table/new": "new"})
	s.requireMessage(0, "v1", contributor, "project", "update", s.project)
	s.getOutput(contributor, "project", "add", s.project, s.name+":")
	s.requireMessage(1, "never moves", contributor, "project", "tag", s.project, "v1")
	s.requireFetch(0, first, "--tag", "v1")
	s.requireFetch(0, first, "--tag", "v1", "--source", "durable")
	s.requireFetch(0, map[string]string{"kept": "kept", "table/changed": "second", "table/new": "new"})
	require.Equal(s.t, "kept", s.getOutput(reader, "cat", s.getTarget("kept"), "--tag", "v1", "--source", "origin"))
	require.Equal(s.t, "versions/table/changed\n", s.getOutput(reader, "ls", s.getTarget("table"), "--tag", "v1"))
	require.Equal(s.t, manifest, s.getOutput(reader, "project", "manifest", s.project, "--tag", "v1"))
	require.Equal(s.t, "changed versions/table/changed\nadded   versions/table/new\n",
		s.getOutput(reader, "project", "diff", s.project, "v1"))
	s.getOutput(contributor, "project", "tag", s.project, "v2")
	require.Equal(s.t, "changed versions/table/changed\nremoved versions/table/new\n",
		s.getOutput(reader, "project", "diff", s.project, "v2", "v1"))

	type tag struct {
		Tag          string `json:"tag"`
		FileCount    int    `json:"file_count"`
		ManifestHash string `json:"manifest_hash"`
	}
	tags := simtest.DecodeLines[tag](s.t, s.RunAsUser(s.t, reader, "project", "tag", s.project, "--json"))
	hash := content.Sum([]byte(manifest))
	require.Len(s.t, tags, 2)
	require.Equal(s.t, tag{"v1", 2, hex.EncodeToString(hash[:])}, tags[0])

	s.requireMessage(2, "v1, v2", reader, "fetch", s.project+":", s.t.TempDir(), "--at", "2100-01-01")
	s.runCommand(2, reader, "ls", s.project+":", "--tag", "")
	s.runCommand(2, contributor, "ls", s.name+":", "--tag", "v1")
	s.runCommand(3, reader, "ls", s.project+":", "--tag", "v3")
	s.runCommand(3, manager, "cat", s.getTarget("kept"), "--tag", "v1")
	s.getOutput(contributor, "grant", s.project, sim.GetUser(manager))
	require.Equal(s.t, "first", s.getOutput(manager, "cat", s.getTarget("table/changed"), "--tag", "v1"))
	s.getOutput(contributor, "revoke", s.project, sim.GetUser(manager))
	s.runCommand(3, manager, "cat", s.getTarget("kept"), "--tag", "v1")

	s.getOutput(contributor, "project", "tag", s.project, "v1", "--delete")
	require.Regexp(s.t, `(?s)fetch +"versions" \(tag v1\).*delete-tag +\(tag v1\)`,
		s.getOutput(contributor, "audit", s.project))
	s.runCommand(3, reader, "cat", s.getTarget("table/changed"), "--tag", "v1")
	s.requireMessage(3, s.project, contributor, "unprotect", s.name+":kept")
	s.getOutput(contributor, "project", "tag", s.project, "v2", "--delete")
	s.getOutput(contributor, "unprotect", s.name+":")
}

func (s *study) checkWithdrawal() {
	s.createProject(contributor, map[string]string{"kept": "kept", "changed": "first", "participant": "private"})
	s.getOutput(contributor, "project", "tag", s.project, "v1")
	manifest := s.getOutput(reader, "project", "manifest", s.project, "--tag", "v1")
	s.protectFiles(map[string]string{"changed": "second"})
	s.getOutput(contributor, "project", "update", s.project)
	s.getOutput(contributor, "project", "tag", s.project, "v2")

	s.getOutput(contributor, "project", "remove", s.project, s.name+"/participant")
	s.getOutput(contributor, "project", "add", s.project, s.name+":participant")
	require.Equal(s.t, "private", s.getOutput(reader, "cat", s.getTarget("participant")))
	for _, tag := range []string{"v1", "v2"} {
		s.requireMessage(3, "withdrawn", reader, "cat", s.getTarget("participant"), "--tag", tag)
	}
	s.runCommand(3, reader, "project", "remove", s.project, s.name+"/changed", "--tag", "v1")
	s.runCommand(3, contributor, "project", "remove", s.project, s.name+"/absent", "--tag", "v1")
	for _, expected := range []string{"1 file", "0 files"} {
		actual := s.getOutput(contributor, "project", "remove", s.project, s.name+"/changed", "--tag", "v1")
		require.Contains(s.t, actual, expected)
	}
	messages := s.requireFetch(3, map[string]string{"kept": "kept"}, "--tag", "v1", "--source", "durable")
	require.Contains(s.t, messages, s.name+"/changed")
	require.Contains(s.t, messages, s.name+"/participant")
	s.requireFetch(3, map[string]string{"kept": "kept", "changed": "second"}, "--tag", "v2")
	require.Equal(s.t, manifest, s.getOutput(reader, "project", "manifest", s.project, "--tag", "v1"))
	s.getOutput(contributor, "unprotect", s.name+":participant")
}

func (s *study) checkDroppedFile() {
	files := map[string]string{"kept": "kept", "dropped": "dropped"}
	s.createProject(contributor, files)
	s.getOutput(contributor, "project", "tag", s.project, "v1")
	require.NoError(s.t, os.Remove(filepath.Join(s.rootPath, "dropped")))
	s.protectFiles(nil)
	s.requireMessage(0, "v1", contributor, "project", "update", s.project)
	s.requireFetch(0, map[string]string{"kept": "kept"})
	s.requireFetch(0, files, "--tag", "v1")
	require.Contains(s.t, s.getOutput(contributor, "project", "list", s.name+":dropped"), "(tag v1)")
	require.Contains(s.t, s.getOutput(contributor, "project", "remove", s.project, s.name+"/dropped"), "1 file")
	s.requireFetch(3, map[string]string{"kept": "kept"}, "--tag", "v1")
}

func (s *study) checkFrozenProject() {
	s.createProject(manager, map[string]string{"kept": "kept", "participant/scan": "private", "participant/empty": ""})
	summary := s.getOutput(manager, "project", "freeze", s.project)
	s.getOutput(manager, "revoke", s.project, sim.GetUser(contributor))
	s.requireMessage(3, s.project, contributor, "unprotect", s.name+":participant")
	require.Contains(s.t, s.getOutput(contributor, "project", "list", s.name+":participant"), "(frozen)")
	require.Equal(s.t, http.StatusOK, s.getS3Status("participant/scan"))

	s.requireMessage(3, "only the owner of collection", manager, "project", "remove", s.project, s.name+"/kept")
	require.Contains(s.t, s.getOutput(contributor, "project", "remove", s.project, s.name+"/participant"), "2 files")
	require.Equal(s.t, summary, s.getOutput(manager, "project", "freeze", s.project))
	s.requireMessage(0, `"frozen/participant/scan" has been withdrawn`, manager, "project", "manifest", s.project)
	require.Contains(s.t, s.getOutput(manager, "stat", s.getTarget("participant/scan"), "--json"), `"withdrawn":true`)
	require.Contains(s.t, s.requireFetch(3, map[string]string{"kept": "kept"}), "frozen/participant/empty")
	require.Equal(s.t, http.StatusForbidden, s.getS3Status("participant/scan"))
	require.Equal(s.t, http.StatusOK, s.getS3Status("kept"))
	require.Empty(s.t, s.getOutput(contributor, "project", "list", s.name+":participant"))
	s.getOutput(manager, "project", "tag", s.project, "later")
	s.runCommand(3, reader, "cat", s.getTarget("participant/scan"), "--tag", "later")

	s.getOutput(contributor, "unprotect", s.name+":participant")
	s.runCommand(3, contributor, "unprotect", s.name+":kept")
	s.getOutput(manager, "protect", s.project+":")
	simtest.WaitUntil(s.t, func() error {
		arguments := []string{"cat", s.name + ":participant/scan", "--source", "durable"}
		if result, _ := s.RunCommand(s.t.Context(), s.GetUserProfile(contributor), arguments...); result.ExitCode != 3 {
			return fmt.Errorf("reading the released copy has exit code %d, expected 3", result.ExitCode)
		}
		return nil
	})
	require.Equal(s.t, "kept", s.getOutput(reader, "cat", s.getTarget("kept"), "--source", "durable"))
}

// getS3Status returns the status of the reader's GET of a path in the collection.
func (s *study) getS3Status(path string) int {
	var keys struct {
		Endpoint        string `json:"endpoint"`
		AccessKeyID     string `json:"access_key_id"`
		SecretAccessKey string `json:"secret_access_key"`
		CAFile          string `json:"ca_file"`
	}
	require.NoError(s.t, s.RunAsUser(s.t, reader, "s3", "credentials", "--json").DecodeJSON(&keys))
	url := keys.Endpoint + "/" + s.project + "/" + s.name + "/" + path
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, url, nil)
	require.NoError(s.t, err)
	signer := sigv4.New(func(options *v4.SignerOptions) { options.AddPayloadHashHeader = true })
	require.NoError(s.t, signer.SignRequest(&sigv4.SignRequestInput{
		Request: request, Service: "s3", Region: "anywhere",
		Credentials: credentials.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey},
	}))
	certificate, err := os.ReadFile(keys.CAFile)
	require.NoError(s.t, err)
	roots := x509.NewCertPool()
	require.True(s.t, roots.AppendCertsFromPEM(certificate))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	return response.StatusCode
}

func (s *study) checkUnprotected() {
	s.createProject(contributor, map[string]string{"saved": "saved"})
	s.WriteFiles(s.t, s.name, map[string][]byte{"unsaved": []byte("unsaved")})
	s.getOutput(contributor, "publish", s.rootPath, "--name", s.name)
	s.getOutput(contributor, "project", "add", s.project, s.name+":unsaved")
	s.requireMessage(3, "unprotected/unsaved", contributor, "project", "freeze", s.project)
	s.requireMessage(3, "--allow-unprotected", contributor, "project", "tag", s.project, "v1")
	require.Contains(s.t, s.getOutput(contributor, "project", "show", s.project, "--json"), `"frozen":false`)
	require.Empty(s.t, s.getOutput(contributor, "project", "tag", s.project))

	// The hold covers a version that is saved later.
	s.getOutput(contributor, "project", "freeze", s.project, "--allow-unprotected")
	s.getOutput(contributor, "protect", s.name+":")
	s.requireMessage(3, s.project, contributor, "unprotect", s.name+":unsaved")
}

func (s *study) checkNotices() {
	s.createProject(manager, map[string]string{"public": "public", "secret.key": "secret"})
	notice := "Project " + s.project + " of " + sim.GetUser(manager)
	s.runCommand(3, manager, "project", "list", s.name+":")
	_, messages := s.runCommand(0, contributor, "publish", s.rootPath, "--name", s.name, "--exclude", "*.tmp")
	require.NotContains(s.t, messages, notice)
	_, messages = s.runCommand(0, contributor, "publish", s.rootPath, "--name", s.name, "--exclude", "*.key")
	require.Contains(s.t, messages, notice)
	require.Contains(s.t, messages, "notices/secret.key")
	s.requireMessage(0, notice, contributor, "unprotect", s.name+":public")
	s.requireMessage(0, notice, contributor, "unpublish", s.name)
}
