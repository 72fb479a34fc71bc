package sim

import (
	"context"
	"os"
	"strconv"

	"github.com/fedstore/fedstore/internal/base/disklabel"
)

// AddDisk gives the running store of site another fragment disk. prepare may mount a file system at its empty directory.
func (f *Federation) AddDisk(ctx context.Context, site string, prepare func(path string) error) error {
	var path string
	if _, err := f.updateState(func(current *state) error {
		topology := &current.Topology.Sites[current.Topology.findSite(site)]
		topology.DiskCount = new(topology.getDiskCount() + 1)
		path = f.getDisks(current, site)[*topology.DiskCount-1].Path
		if err := os.Mkdir(path, 0o700); err != nil {
			return err
		}
		return prepare(path)
	}); err != nil {
		return err
	}
	if _, err := f.RunCommand(ctx, f.GetAdminProfile(site), "disk", "add", path, "--config", f.getConfigPath(site, "store")); err != nil {
		return err
	}
	label, err := disklabel.Read(path)
	if err != nil {
		return err
	}
	_, err = f.updateState(func(current *state) error {
		current.DiskIDs[path] = strconv.FormatUint(label.ID, 10)
		return nil
	})
	return err
}
