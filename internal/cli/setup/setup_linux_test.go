package setup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
)

const testTimeout = 2 * time.Minute

// harness runs commands and nodes in this process. Each site has its own loopback address.
type harness struct {
	t         *testing.T
	directory string
	// subnet precedes a site's number, which gives the hosts from 201 on. No simulation has those.
	subnet string
}

func newHarness(t *testing.T) *harness {
	t.Parallel()
	return &harness{t: t, directory: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.20", 1+rand.N(254), rand.N(255))}
}

func (h *harness) getPath(parts ...string) string {
	return filepath.Join(append([]string{h.directory}, parts...)...)
}

// runCommand requires an exit code, and returns standard output on success and standard error otherwise.
func (h *harness) runCommand(expectedCode int, profileName string, arguments ...string) string {
	h.t.Helper()
	var stdout, stderr bytes.Buffer
	code := cli.Run(h.t.Context(), append([]string{"--profile", h.getPath(profileName)}, arguments...), &stdout, &stderr)
	require.Equal(h.t, expectedCode, code, "%q: %s", arguments, &stderr)
	if code != 0 {
		return stderr.String()
	}
	return stdout.String()
}

// startNode runs a node until the test ends.
func (h *harness) startNode(role, configPath string) {
	var group sync.WaitGroup
	var log bytes.Buffer
	group.Go(func() {
		assert.Zero(h.t, cli.Run(h.t.Context(), []string{"serve", role, "--config", configPath}, io.Discard, &log), "%s", &log)
	})
	h.t.Cleanup(group.Wait)
}

func (h *harness) serveSite(number int, roles ...string) {
	for _, role := range roles {
		h.startNode(role, h.getPath(fmt.Sprint("config", number), role+".toml"))
	}
}

// getSiteArguments returns a command line that sets up site number. arguments begins with the
// command, and its flags override the defaults.
func (h *harness) getSiteArguments(number int, arguments ...string) []string {
	flagIndex := slices.IndexFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--") })
	disks, host := h.getPath(fmt.Sprint("disks", number)), fmt.Sprint(h.subnet, number)
	return slices.Concat(arguments[:flagIndex], []string{
		"--config-dir", h.getPath(fmt.Sprint("config", number)), "--host", host, "--region", "valley", "--pledge", "1GiB", "--metrics-address", host + ":7410",
		"--metadata-disk", disks + "/m1", "--metadata-disk", disks + "/m2", "--disk", disks + "/d1", "--disk", disks + "/d2", "--allow-shared-device",
	}, arguments[flagIndex:])
}

func (h *harness) initializeFederation() {
	h.runCommand(0, "admin1", h.getSiteArguments(1, "init", "--site", "site1", "--index-shards", "1")...)
}

// createToken runs a command as admin1 and returns the path of a file with its output.
func (h *harness) createToken(arguments ...string) string {
	path := filepath.Join(h.t.TempDir(), "token")
	require.NoError(h.t, os.WriteFile(path, []byte(h.runCommand(0, "admin1", arguments...)), 0o600))
	return path
}

type admission struct {
	RequestID string `json:"request_id"`
	Admitted  bool   `json:"admitted"`
}

func (h *harness) runAdmission(profileName string, arguments ...string) (result admission) {
	require.NoError(h.t, json.Unmarshal([]byte(h.runCommand(0, profileName, append(arguments, "--json")...)), &result))
	return result
}

// getPage returns status 0 if the metrics server at address does not answer.
func (h *harness) getPage(address, path string) (status int, text string) {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + address + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func (h *harness) waitForHealth(address string, expected int) {
	require.Eventually(h.t, func() bool {
		actual, _ := h.getPage(address, "/healthz")
		return actual == expected
	}, testTimeout, 10*time.Millisecond)
}

func TestSitesJoinByApproval(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	h.serveSite(1, "core")
	secondToken := h.createToken("site", "invite", "site2")
	require.True(t, h.runAdmission("admin2", h.getSiteArguments(2, "site", "join", "--token-file", secondToken)...).Admitted)
	require.Contains(t, h.runCommand(3, "admin3", h.getSiteArguments(3, "site", "join", "--token-file", secondToken)...), "already been used")

	joinThird := h.getSiteArguments(3, "site", "join", "--token-file", h.createToken("site", "invite", "site3", "--json"))
	request := h.runAdmission("admin3", joinThird...)
	require.False(t, request.Admitted)
	// A run that was interrupted before its last file can be repeated.
	require.NoError(t, os.Remove(h.getPath("admin3", "profile.toml")))
	require.Equal(t, request, h.runAdmission("admin3", joinThird...))

	h.serveSite(3, "core", "gateway", "store")
	h.waitForHealth(h.subnet+"3:7410", http.StatusServiceUnavailable)
	require.Contains(t, h.runCommand(0, "admin2", "site", "requests"), "fedstore site approve "+request.RequestID)
	h.runCommand(4, "admin3", "site", "approve", request.RequestID, "--timeout", "1s")
	h.runCommand(3, "admin2", "site", "approve", "site3-0000")
	require.False(t, h.runAdmission("admin1", "site", "approve", request.RequestID).Admitted)
	require.True(t, h.runAdmission("admin2", "site", "approve", request.RequestID).Admitted)
	for _, port := range []string{"7410", "7411", "7412"} {
		h.waitForHealth(h.subnet+"3:"+port, http.StatusOK)
	}

	require.Contains(t, h.runCommand(0, "admin3", "site", "set", "site3", "--pledge", "2GiB", "--repair-mbit", "80"), "2.0 GiB. Its repair budget is 80 Mbit/s")
	h.runCommand(3, "admin3", "site", "set", "site1", "--pledge", "0")
	require.Contains(t, h.runCommand(1, "admin3", "site", "declare-lost", "site1"), "only an unreachable site")
	require.Empty(t, h.runCommand(0, "admin3", "site", "requests"))
}

func TestUsersAndAgents(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	h.serveSite(1, "core", "gateway")
	token := h.createToken("user", "add", "alice")
	require.Contains(t, h.runCommand(0, "alice", "login", "--token-file", token), "alice@site1")
	require.Contains(t, h.runCommand(1, "alice", "login", "--token-file", token), "already holds a profile")
	require.Contains(t, h.runCommand(3, "laptop", "login", "--token-file", token), "already been used")
	require.Contains(t, h.runCommand(3, "laptop", "login", "--token-file",
		h.createToken("user", "add", "alice", "--existing", "--expires", "1ns")), "expired")
	require.Contains(t, h.runCommand(1, "admin1", "user", "add", "alice"), "--existing")
	require.Contains(t, h.runCommand(3, "admin1", "user", "add", "alcie", "--existing"), "does not exist")
	h.runCommand(0, "laptop", "login", "--token-file", h.createToken("user", "add", "alice", "--existing"))
	h.runCommand(0, "bob", "login", "--token-file", h.createToken("user", "add", "bob"))

	require.NoError(t, os.MkdirAll(h.getPath("data", "run1"), 0o755))
	require.NoError(t, os.WriteFile(h.getPath("data", "run1", "file"), []byte("content"), 0o644))
	enroll := func(instance string) []string {
		return []string{"agent", "enroll", "--name", "lab", "--publish-root", h.getPath("data"), "--state-dir", h.getPath(instance), "--config", h.getPath(instance + ".toml")}
	}
	h.runCommand(3, "admin1", enroll("by-admin")...)
	h.runCommand(0, "alice", enroll("agent")...)
	require.Contains(t, h.runCommand(1, "bob", enroll("by-bob")...), "belongs to another user")

	// Both the agent and the laptop have been off since their certificates expired, and the agent
	// has lost its state directory.
	h.expireCertificate("agent.keys")
	require.NoError(t, os.RemoveAll(h.getPath("agent")))
	h.expireCertificate("laptop")
	h.startNode("agent", h.getPath("agent.toml"))
	h.runCommand(0, "laptop", "agent", "use", "lab")
	h.runCommand(0, "laptop", "publish", h.getPath("data", "run1"), "--name", "run1")
	require.Equal(t, "content", h.runCommand(0, "alice", "cat", "run1:file"))

	require.Equal(t, "alice@site1\n", h.runCommand(0, "laptop", "whoami"))
	h.runCommand(0, "alice", "project", "create", "study")
	require.Contains(t, h.runCommand(0, "alice", "project", "add", "study", "--collection", "run1", "file"), "added 1 file")
	require.Contains(t, h.runCommand(2, "alice", "protect", "run1:", "--retain-until", "2020-01-01"), "in the past")

	h.runCommand(0, "admin1", "user", "disable", "alice@site1")
	require.Equal(t, "alice@site1 (disabled)\nbob@site1\n", h.runCommand(0, "admin1", "user", "list"))
	h.runCommand(3, "alice", "cat", "run1:file")
	h.expireCertificate("laptop")
	require.Contains(t, h.runCommand(3, "laptop", "cat", "run1:file"), "is disabled")
	h.runCommand(0, "recovered", "site", "create-admin", "--config", h.getPath("config1", "gateway.toml"))
	h.runCommand(0, "recovered", "user", "enable", "alice", "--keep-credentials")
	require.Equal(t, "content", h.runCommand(0, "laptop", "cat", "run1:file"))

	h.requireEveryCallNeedsRole("bob")
}

// expireCertificate replaces the certificate under a state directory by one that ended long ago.
func (h *harness) expireCertificate(name string) {
	h.setCertificateExpiry(name, time.Now().AddDate(0, -9, 0))
}

func (h *harness) setCertificateExpiry(name string, expiry time.Time) {
	issueTime := expiry.Add(-identity.CertificateLifetime - time.Hour) // An hour is added for clock skew.
	gatewayState := statedir.New(h.getPath("disks1", "m1", "gateway"), h.getPath("disks1", "m2", "gateway"))
	authority, err := identity.LoadAuthority(gatewayState, "site1")
	require.NoError(h.t, err)
	state := statedir.New(h.getPath(name))
	credentials, err := identity.LoadCredentials(state)
	require.NoError(h.t, err)
	issuer := authority.WithSession(credentials.GetPublicKey(), authority.OpenSession(credentials.GetCertificate()))
	expired, err := issuer.IssueAt(credentials.GetPrincipal(), credentials.GetPublicKey(), issueTime,
		identity.CertificateLifetime)
	require.NoError(h.t, err)
	require.NoError(h.t, credentials.SetCertificate(expired))
	require.NoError(h.t, credentials.Save(state))
}

// requireEveryCallNeedsRole checks that a user can call no Membership method but the public ones.
func (h *harness) requireEveryCallNeedsRole(userProfile string) {
	user, err := profile.Open(h.getPath(userProfile))
	require.NoError(h.t, err)
	defer user.Close()
	ctx, cancel := context.WithTimeout(h.t.Context(), testTimeout)
	defer cancel()
	service := pb.Membership_ServiceDesc
	methodNames := []string{service.Streams[0].StreamName}
	for _, method := range service.Methods {
		methodNames = append(methodNames, method.MethodName)
	}
	for _, name := range methodNames {
		if name != "GetDirectory" && name != "JoinSite" && name != "GetSiteRelease" {
			err := user.Core.Invoke(ctx, "/"+service.ServiceName+"/"+name, &pb.Empty{}, &pb.Empty{})
			require.Equal(h.t, errcode.Denied, errcode.Get(err), name)
		}
	}
	// A user learns only which nodes block an upgrade, which refusals name.
	release, err := pb.NewMembershipClient(user.Core).GetSiteRelease(ctx, &pb.Empty{})
	require.NoError(h.t, err)
	release.UpgradeBlockers = nil
	require.Zero(h.t, proto.Size(release))
}

func TestInitChecksInputAndKeepsKeys(t *testing.T) {
	h := newHarness(t)
	for expected, arguments := range map[string][]string{
		`site name "Site 1"`:       {"--site", "Site 1"},
		`region name "EU"`:         {"--region", "EU"},
		`--host "0.0.0.0"`:         {"--host", "0.0.0.0"},
		`--host "localhost:7400"`:  {"--host", "localhost:7400"},
		`--base-port is 65534`:     {"--base-port", "65534"},
		`index shard count is 0`:   {"--index-shards", "0"},
		`expected a positive`:      {"--repair-grace-period", "0s"},
		`proxy "localhost"`:        {"--proxy", "localhost"},
		`is listed twice`:          {"--disk", h.getPath("disks1", "d1")},
		`both --disk and`:          {"--disk", h.getPath("disks1", "m1")},
		`metrics_address = "9100"`: {"--metrics-address", "9100"},
	} {
		require.Contains(t, h.runCommand(2, "admin1", append(h.getSiteArguments(1, "init", "--site", "site1"), arguments...)...), expected)
	}
	h.initializeFederation()
	require.Contains(t, h.runCommand(2, "other", h.getSiteArguments(1, "init", "--site", "site1", "--config-dir", h.getPath("other"), "--allow-shared-device=false")...), "on one device")
	require.Contains(t, h.runCommand(1, "admin1", h.getSiteArguments(2, "init", "--site", "site2")...), "already holds a profile")
	require.Contains(t, h.runCommand(1, "other", h.getSiteArguments(1, "init", "--site", "site2")...), "already exists")
	require.Contains(t, h.runCommand(1, "other", h.getSiteArguments(1, "init", "--site", "site1")...), "holds the keys or metadata of a site")
	require.Contains(t, h.runCommand(2, "admin1", "serve", "store", "--config", h.getPath("config1", "core.toml")), `role = "core"`)
	require.Contains(t, h.runCommand(2, "absent", "user", "list"), "fedstore login")

	keyCount := 0
	require.NoError(t, filepath.WalkDir(h.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (strings.HasSuffix(path, "/credentials") || strings.HasSuffix(path, "/authority")) {
			keyCount++
			info, err := entry.Info()
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0o600), info.Mode())
		}
		return err
	}))
	require.Equal(t, 3*4+1, keyCount, "three nodes and the authority on three disks, and the administrator")
}
