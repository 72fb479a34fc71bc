// Package uploads tests that a protect sends only what is new, on real processes.
package uploads

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	ownerSite = "site01"
	mebibyte  = 1 << 20
	// maxOverhead is slightly above the 2.25 stored bytes per payload byte of 2+2 groups of 8+1 fragments.
	maxOverhead = 2.3
	// allocationStep is one disk block for each of those 36 fragments.
	allocationStep = 36 * 4096
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// collection is a published directory of its own on a shared federation.
type collection struct {
	*simtest.Federation
	t    *testing.T
	name string
}

// saveFiles writes and protects files, checks that a restore returns them, and returns the stored bytes.
func (c *collection) saveFiles(files map[string][]byte) int {
	c.t.Helper()
	c.RunAsUser(c.t, ownerSite, "publish", c.WriteFiles(c.t, c.name, files), "--name", c.name)
	var result struct {
		StoredBytes int `json:"stored_bytes"`
	}
	require.NoError(c.t, c.RunAsUser(c.t, ownerSite, "protect", c.name+":", "--json").DecodeJSON(&result))
	c.requireRestored(files)
	return result.StoredBytes
}

func (c *collection) requireRestored(files map[string][]byte, arguments ...string) {
	c.t.Helper()
	output := c.t.TempDir()
	c.RunAsUser(c.t, ownerSite, append([]string{"fetch", c.name + ":", output, "--source", "durable"}, arguments...)...)
	for path, expected := range files {
		actual, err := os.ReadFile(filepath.Join(output, path))
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(expected, actual), "%q differs", path)
	}
}

func (c *collection) requireStoredAtMost(maxPayloadBytes int, files map[string][]byte) {
	c.t.Helper()
	stepCount := int(math.Ceil(maxOverhead * float64(maxPayloadBytes) / allocationStep))
	if stepCount > 0 {
		stepCount++ // for the trailers
	}
	require.LessOrEqual(c.t, c.saveFiles(files), stepCount*allocationStep)
}

func TestOnlyNewContentIsStored(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	for name, run := range map[string]func(*collection){
		"duplicates": testDuplicates, "compression": testCompression, "holes": testHoles, "edits": testEdits,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(&collection{federation, t, name})
		})
	}
}

func testDuplicates(c *collection) {
	data := simtest.GenerateBytes(1, 2*mebibyte)
	c.requireStoredAtMost(2*mebibyte, map[string][]byte{"a": data, "b": data, "c/d": data})
	c.requireStoredAtMost(0, map[string][]byte{"e": data})
}

func testCompression(c *collection) {
	var text []byte
	for row := 0; len(text) < 8*mebibyte; row++ {
		text = fmt.Appendf(text, "%d,control,baseline,%d\n", row, row%7)
	}
	c.requireStoredAtMost(2*mebibyte, map[string][]byte{"table.csv": text})
}

func testHoles(c *collection) {
	data := slices.Concat(make([]byte, 70*mebibyte), simtest.GenerateBytes(1, 2*mebibyte))
	directory := c.WriteFiles(c.t, c.name, map[string][]byte{"zeros": make([]byte, mebibyte)})
	file, err := os.Create(filepath.Join(directory, "sparse"))
	require.NoError(c.t, err)
	_, err = file.WriteAt(data[70*mebibyte:], 70*mebibyte)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Close())
	c.requireStoredAtMost(2*mebibyte, nil)
	c.requireRestored(map[string][]byte{"sparse": data, "zeros": make([]byte, mebibyte)})
}

func testEdits(c *collection) {
	first := simtest.GenerateBytes(1, 8*mebibyte)
	c.saveFiles(map[string][]byte{"file": first})
	data := append(bytes.Clone(first), simtest.GenerateBytes(2, mebibyte)...)
	c.requireStoredAtMost(mebibyte+20_000, map[string][]byte{"file": data})
	copy(data[3*mebibyte:], simtest.GenerateBytes(3, mebibyte))
	c.requireStoredAtMost(mebibyte+20_000, map[string][]byte{"file": data})
	c.requireStoredAtMost(50_000, map[string][]byte{"file": data[:5*mebibyte]})
	c.requireRestored(map[string][]byte{"file": first}, "--snapshot", "1")
}
