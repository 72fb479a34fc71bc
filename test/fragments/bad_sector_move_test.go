package fragments

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/test/virtual"
)

// Every fragment has the same sector overwritten, so only the trailers can supply that row.
func TestFragmentsWithABadSectorAreMovedWhole(t *testing.T) {
	const owner = "site01"
	for name, moveFragment := range map[string]func(*federation, fragment){
		"drain": func(f *federation, stored fragment) { f.RunAsAdmin(f.t, stored.Site, "site", "leave", stored.Site) },
		"evacuation": func(f *federation, stored fragment) {
			f.RunAsAdmin(f.t, stored.Site, "disk", "remove", stored.Disk, "--config",
				filepath.Join(f.Directory, "sites", stored.Site, "config", "store.toml"))
		},
		"compaction": func(f *federation, _ fragment) { f.RunAsUser(f.t, owner, "compact", "data") },
	} {
		for _, sectorIndex := range []int64{0, 25} {
			t.Run(fmt.Sprint(name, sectorIndex), func(t *testing.T) {
				t.Parallel()
				virtual.Run(t, newTopology(8), func(t *testing.T, simulated *simtest.Federation) {
					f := &federation{Federation: simulated, t: t, observer: owner}
					files := map[string][]byte{"file": simtest.GenerateBytes(1, 3_000_000)}
					f.protectFiles(owner, "data", files)
					damaged := f.listStripes()[0]
					files["second"] = simtest.GenerateBytes(2, 3_000_000)
					require.NoError(t, os.RemoveAll(f.protectFiles(owner, "data", files)))
					for _, stored := range damaged.Fragments {
						file, err := os.OpenFile(f.getFragmentPath(damaged.ID, stored), os.O_WRONLY, 0)
						require.NoError(t, err)
						_, err = file.WriteAt(simtest.GenerateBytes(3, erasure.SectorSize), sectorIndex*erasure.SectorSize)
						require.NoError(t, err)
						require.NoError(t, file.Close())
					}
					moved := damaged.Fragments[slices.IndexFunc(damaged.Fragments, func(stored fragment) bool { return stored.Site != owner })]

					moveFragment(f, moved)

					simtest.WaitUntil(t, func() error {
						for _, listed := range f.listStripes() {
							if listed.ID == damaged.ID && slices.Contains(listed.Fragments, moved) {
								return fmt.Errorf("stripe %d still has fragment %+v", listed.ID, moved)
							}
						}
						return nil
					})
					f.requireRestorable(owner, "data", files, "--snapshot=2")
				})
			})
		}
	}
}
