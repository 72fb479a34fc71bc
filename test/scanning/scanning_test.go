//go:build linux

// Package scanning tests what publish indexes, skips and reports, on real processes.
package scanning

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const owner = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

func TestPublish(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	for name, check := range map[string]func(*collection){
		"credentials": checkCredentials, "exclusions": checkExclusions, "snapshots": checkSnapshotDirectories,
		"directories": checkDirectories, "acl": checkACL, "omissions": checkOmissions, "mtime": checkMtime,
		"mapping": checkMapping, "growing": checkGrowingFile, "instrument": checkInstrument,
		"aclmask": checkFetchKeepsACLMasksOnlyInThePublishedDirectory,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := federation.WriteFiles(t, name, map[string][]byte{"data": []byte("data")})
			check(&collection{Federation: federation, t: t, name: name, root: root})
		})
	}
}

// collection starts with the file "data".
type collection struct {
	*simtest.Federation
	t          *testing.T
	name, root string
}

type entry struct{ Path, Mode, Mtime string }

func (c *collection) getPath(path string) string { return filepath.Join(c.root, path) }

func (c *collection) writeFiles(paths ...string) {
	for _, path := range paths {
		c.WriteFiles(c.t, c.name, map[string][]byte{path: []byte(path)})
	}
}

// runPublish returns the omission counts and the warnings.
func (c *collection) runPublish(arguments ...string) (map[string]int, string) {
	result := c.RunAsUser(c.t, owner, append([]string{"publish", c.root, "--name", c.name, "--json"}, arguments...)...)
	var output struct {
		OmissionCounts map[string]int `json:"omission_counts"`
	}
	require.NoError(c.t, json.Unmarshal(result.Stdout, &output))
	return output.OmissionCounts, string(result.Stderr)
}

func (c *collection) requirePaths(expected ...string) {
	c.t.Helper()
	var actual []string
	for _, listed := range simtest.DecodeLines[entry](c.t, c.RunAsUser(c.t, owner, "find", c.name+":", "--json")) {
		actual = append(actual, listed.Path)
	}
	require.ElementsMatch(c.t, expected, actual)
}

func (c *collection) getEntry(path string) entry {
	return simtest.DecodeLines[entry](c.t, c.RunAsUser(c.t, owner, "stat", c.name+":"+path, "--json"))[0]
}

func checkCredentials(c *collection) {
	t, secrets := c.t, map[string][]byte{}
	// Every file of every node's and every profile's state, under another name.
	require.NoError(t, filepath.WalkDir(c.Directory, func(path string, file fs.DirEntry, err error) error {
		if err == nil && file.Type().IsRegular() && filepath.Base(filepath.Dir(path)) == "state" {
			if data, err := os.ReadFile(path); err == nil && len(data) > 0 && data[5] == 0 {
				secrets["copy-of-"+file.Name()] = data
			}
		}
		return nil
	}))
	for _, name := range []string{"credentials", "authority", "key-shares"} {
		require.Contains(t, secrets, "copy-of-"+name)
	}
	secrets["user-token"] = c.RunAsAdmin(t, owner, "user", "add", "newcomer").Stdout
	secrets["site-token.json"] = c.RunAsAdmin(t, owner, "site", "invite", "site09", "--json").Stdout
	secrets["s3.env"] = c.RunAsUser(t, owner, "s3", "credentials").Stdout
	secrets["s3.json"] = c.RunAsUser(t, owner, "s3", "credentials", "--json").Stdout
	secrets["console-link"] = c.RunAsUser(t, owner, "console").Stdout
	c.RunAsUser(t, owner, "project", "create", "reviewed")
	c.RunAsUser(t, owner, "project", "tag", "reviewed", "v1")
	secrets["guest-url"] = c.RunAsUser(t, owner, "guest", "create", "reviewed", "--tag", "v1", "--expires", "1d").Stdout
	secrets["guest.json"] = c.RunAsUser(t, owner, "guest", "create", "reviewed", "--tag", "v1", "--expires", "1d", "--json").Stdout
	secrets["cookies.txt"] = []byte("#HttpOnly_gateway\tFALSE\t/\tTRUE\t0\t__Host-fedstore-session\t" + rand.Text())
	secrets["gateway.toml"] = []byte("state_directories = ['/a']\n\n[oidc]\nclient_id = 'a'\nclient_secret = 'b'\n")
	c.writeFiles("user-token")
	c.WriteFiles(t, c.name, map[string][]byte{"notes": []byte("Prefixes: fedstore-user-v1., /_guest/SECRET and FS2AAAAAA")})
	c.runPublish()
	c.requirePaths("data", "notes", "user-token")

	c.WriteFiles(t, c.name, secrets)
	c.RunAsAdmin(t, owner, "core", "backup", c.getPath("backup"))
	counts, warnings := c.runPublish()
	c.requirePaths("data", "notes")
	require.Equal(t, map[string]int{"credential": len(secrets) + 1}, counts)
	require.Contains(t, warnings, `"copy-of-credentials": skipped because it holds a fedstore credential`)
	require.Contains(t, string(c.RunAsUser(t, owner, "protect", c.name+":").Stderr), `"backup": skipped because`)
}

func checkExclusions(c *collection) {
	t := c.t
	c.writeFiles("a.tmp", "private/a", "run[1]/a", "linked/a", "relative/a")
	alias := filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(c.root, alias))
	workingDirectory, err := os.Getwd()
	require.NoError(t, err)
	relativePath, err := filepath.Rel(workingDirectory, c.getPath("relative"))
	require.NoError(t, err)
	c.runPublish("--exclude", "*.tmp")
	_, warnings := c.runPublish("--exclude", c.getPath("private"), "--exclude", c.getPath("run[1]")+"/",
		"--exclude", alias+"/linked", "--exclude", relativePath)
	c.requirePaths("data")
	require.NotContains(t, warnings, "matches nothing")
	_, warnings = c.runPublish("--exclude", "mistyped")
	require.Contains(t, warnings, `"mistyped": the exclusion pattern matches nothing`)

	publish := []string{"publish", c.root, "--name", c.name}
	c.RequireExit(t, 3, c.GetUserProfile(owner), append(publish, "--remove-exclude", "unknown")...)
	c.RequireExit(t, 2, c.GetUserProfile(owner), append(publish, "--exclude", "../outside")...)
	c.runPublish("--remove-exclude", c.getPath("private"), "--remove-exclude", "mistyped")
	c.requirePaths("data", "private/a")
	c.runPublish("--remove-exclude", "*.tmp", "--remove-exclude", "./run[1]/", "--remove-exclude", "./linked",
		"--remove-exclude", relativePath)
	_, warnings = c.runPublish()
	require.NotContains(t, warnings, "matches nothing")
	c.requirePaths("data", "a.tmp", "private/a", "run[1]/a", "linked/a", "relative/a")
}

func checkSnapshotDirectories(c *collection) {
	c.writeFiles(".snapshot/hourly.0/deleted", "home/.zfs/snapshot/monday/deleted", "home/.snapshot")
	counts, _ := c.runPublish()
	require.Equal(c.t, map[string]int{"snapshot_directory": 2}, counts)
	c.requirePaths("data", "home/.snapshot")
	c.name, c.root = "hourly", c.getPath(".snapshot/hourly.0")
	c.runPublish()
	c.requirePaths("deleted")
}

func checkDirectories(c *collection) {
	c.writeFiles("a/b/file")
	for _, mode := range []fs.FileMode{0o700, 0o750} {
		require.NoError(c.t, errors.Join(os.Chmod(c.root, mode), os.Chmod(c.getPath("a/b"), mode)))
		c.runPublish()
		c.requirePaths("data", "a/b/file")
		expected := map[fs.FileMode]string{0o700: "0700", 0o750: "0750"}[mode]
		require.Equal(c.t, []string{expected, expected}, []string{c.getEntry("").Mode, c.getEntry("a/b").Mode})
	}
}

// setAttribute skips the test on a file system without extended attributes.
func (c *collection) setAttribute(path, name string, value []byte) {
	err := unix.Setxattr(c.getPath(path), name, value, 0)
	if errors.Is(err, errors.ErrUnsupported) {
		c.t.Skipf("the file system does not support %s", name)
	}
	require.NoError(c.t, err)
}

// encodeACL returns an ACL in which the owner and one other user have every permission.
func encodeACL(groupPermissions uint16) []byte {
	const tagOwner, tagUser, tagGroup, tagMask, tagOther = 0x01, 0x02, 0x04, 0x10, 0x20
	value := binary.LittleEndian.AppendUint32(nil, 2)
	for _, fields := range [][2]uint16{{tagOwner, 7}, {tagUser, 7}, {tagGroup, groupPermissions}, {tagMask, 7}, {tagOther, 0}} {
		value = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(value, fields[0]), fields[1])
		value = binary.LittleEndian.AppendUint32(value, uint32(os.Getuid()))
	}
	return value
}

func checkACL(c *collection) {
	c.writeFiles("directory/file")
	for groupPermissions, expectedMode := range map[uint16]string{0: "0700", 5: "0750"} {
		c.setAttribute("data", "system.posix_acl_access", encodeACL(groupPermissions))
		c.setAttribute("directory", "system.posix_acl_access", encodeACL(groupPermissions))
		for range 2 { // The second scan reads no file.
			counts, _ := c.runPublish()
			require.Equal(c.t, []string{expectedMode, expectedMode},
				[]string{c.getEntry("data").Mode, c.getEntry("directory").Mode})
			require.Equal(c.t, map[string]int{"acl": 2}, counts)
		}
	}
}

func checkOmissions(c *collection) {
	c.writeFiles("d/setuid", "d/linked")
	c.setAttribute("data", "user.sample", []byte("7"))
	require.NoError(c.t, errors.Join(
		os.Chmod(c.getPath("d/setuid"), 0o755|fs.ModeSetuid), os.Chmod(c.getPath("d"), 0o755|fs.ModeSticky),
		os.Link(c.getPath("d/linked"), c.getPath("d/second")), os.Symlink("../data", c.getPath("d/inside")),
		os.Symlink("../../annex/object", c.getPath("d/outside")), os.Symlink("/scratch/object", c.getPath("absolute"))))
	for range 2 { // The second scan reads no file.
		counts, warnings := c.runPublish()
		require.Equal(c.t, map[string]int{
			"extended_attributes": 1, "special_mode_bits": 2, "hard_link": 2, "external_link": 2,
		}, counts)
		require.Contains(c.t, warnings, `"d/outside": the symbolic link leaves the collection`)
		require.Contains(c.t, warnings, `"absolute": the symbolic link leaves the collection`)
	}
}

func checkMtime(c *collection) {
	const year2400 = 13569465600
	require.NoError(c.t, unix.UtimesNano(c.getPath("data"), []unix.Timespec{{Sec: year2400}, {Sec: year2400}}))
	if info, err := os.Stat(c.getPath("data")); err != nil || info.ModTime().Unix() != year2400 {
		c.t.Skip("the file system does not store the year 2400")
	}
	counts, _ := c.runPublish()
	require.Equal(c.t, "2262", c.getEntry("data").Mtime[:4])
	require.Equal(c.t, map[string]int{"mtime_out_of_range": 1}, counts)
}

func checkMapping(c *collection) {
	file, err := os.OpenFile(c.getPath("data"), os.O_RDWR, 0)
	require.NoError(c.t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, len("data"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(c.t, errors.Join(err, file.Close()))
	defer func() { _ = unix.Munmap(mapping) }()
	for _, text := range []string{"1111", "2222", "3333"} {
		copy(mapping, text)
		c.runPublish()
		require.Equal(c.t, text, string(c.RunAsUser(c.t, owner, "cat", c.name+":data").Stdout))
	}
}

func checkGrowingFile(c *collection) {
	t := c.t
	c.runPublish()
	require.NoError(t, os.WriteFile(c.getPath("log"), simtest.GenerateBytes(1, 3<<20), 0o644))
	log, err := os.OpenFile(c.getPath("log"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer log.Close()
	stopWriting := sync.OnceFunc(timing.RepeatInBackground(time.Millisecond, func() { _, _ = log.WriteString("line\n") }))
	defer stopWriting()
	result := c.RunAsUser(t, owner, "protect", c.name+":", "--json")
	stopWriting()
	c.runPublish()
	snapshot := simtest.DecodeLines[struct {
		ID json.Number `json:"snapshot_id"`
	}](t, result)[0]
	saved := c.RunAsUser(t, owner, "cat", c.name+":log", "--snapshot", snapshot.ID.String(), "--source", "durable").Stdout
	final, err := os.ReadFile(c.getPath("log"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(saved), 3<<20)
	require.True(t, bytes.HasPrefix(final, saved))
}
