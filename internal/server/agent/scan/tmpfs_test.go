//go:build linux

package scan

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/disktest"
)

func TestMappedFileOnTmpfsIsStableOnlyIfItsContentStays(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		if err := syscall.Mount("tmpfs", f.root, "tmpfs", 0, ""); err != nil {
			disktest.SkipOutsideCI(t, "mounting is not permitted: %v", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(f.root, syscall.MNT_DETACH) })
		mappings := map[string][]byte{}
		for _, name := range []string{"changing", "idle"} {
			f.writeFile(name, 1, 10)
			file, err := os.OpenFile(f.getPath(name), os.O_RDWR, 0)
			require.NoError(t, err)
			defer file.Close()
			mapping, err := syscall.Mmap(int(file.Fd()), 0, 10, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
			require.NoError(t, err)
			defer func() { assert.NoError(t, syscall.Munmap(mapping)) }()
			mapping[0]++
			mappings[name] = mapping
		}
		defer writePeriodically(time.Second, func() { mappings["changing"][0]++ })()
		require.NoError(t, f.runScan(newProtectJob()))
		require.Equal(t, []string{"changing"}, f.unstable)
	})
}
