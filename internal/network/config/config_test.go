package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const storeConfig = `version = 1
role = "store"
site = "north"
name = "store"
listen_address = "127.0.0.1:7402"
state_directories = ["/m1/store", "/m2/store"]
disks = ["/d1", "/d2"]
`

func loadText(t *testing.T, text string) (*Node, string, error) {
	path := filepath.Join(t.TempDir(), "store.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	node, err := LoadNode(path)
	return node, path, err
}

func TestRoundTrip(t *testing.T) {
	expected, path, err := loadText(t, storeConfig)
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7402", expected.AdvertiseAddress)
	expected.Disks = append(expected.Disks, "/it's a \"disk\"\n")
	require.NoError(t, expected.Save(path))
	actual, err := LoadNode(path)
	require.NoError(t, err)
	expected.Path = actual.Path
	require.FileExists(t, actual.Path)
	require.Equal(t, expected, actual)
}

func TestErrorsNameFileKeyAndValue(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{`version = 1`, "version = 2\nfuture_key = 1", `version = 2: this build`},
		{`"store"`, `"disk"`, `role = "disk": expected one of`},
		{`"north"`, `"North"`, `site = "North": site name`},
		{`"north"`, `7`, `:3: "site = 7"`},
		{`"north"`, `"north`, `:3: "site = \"north"`},
		{`:7402`, `:74020`, `listen_address = "127.0.0.1:74020": expected HOST:PORT`},
		{`127.0.0.1`, `0.0.0.0`, `advertise_address = "0.0.0.0:7402": expected a host`},
		{`/m2/store`, `/m1/store/`, `state_directories = ["/m1/store" "/m1/store/"]: "/m1/store/" is listed twice`},
		{`/d2`, `d2`, `disks = ["/d1" "d2"]: "d2" is not an absolute path`},
		{`disks = ["/d1", "/d2"]`, ``, `disks = []: expected at least one`},
		{`disks`, `discs`, `:7: unknown key "discs"`},
		{`version = 1`, `publish_roots = ["/data"]`, `publish_roots = ["/data"]: the key does not apply`},
		{`version = 1`, `proxy = "localhost:3128"`, `proxy "localhost:3128" is not of the form`},
		{`version = 1`, `scrub_interval = "2 fortnights"`, `scrub_interval = "2 fortnights": expected a positive duration`},
		{`version = 1`, `spare_directories = ["/m1/store"]`, `spare_directories = ["/m1/store"]: "/m1/store" is listed twice`},
		{`version = 1`, `audit_retention = "365d"`, `audit_retention = "365d": the key does not apply`},
		{`version = 1`, `log_level = "loud"`, `log_level = "loud": expected debug`},
		{`version = 1`, `metrics_address = "9100"`, `metrics_address = "9100": expected HOST:PORT`},
	} {
		_, path, err := loadText(t, strings.Replace(storeConfig, test.old, test.new, 1))
		require.ErrorContains(t, err, path)
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, errcode.Invalid, errcode.Get(err))
	}
}
