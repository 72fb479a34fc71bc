package statedir

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// ListUnerasableShares returns the file names of the shares that take no write, in the state and spare directories at
// the top of the disk at diskPath. Shares of one sealing key have the same name.
func ListUnerasableShares(diskPath string) (shareNames []string) {
	matches, _ := fs.Glob(os.DirFS(diskPath), path.Join("*", subdirectory, sharePrefix+"?*")) // The pattern is valid.
	for _, match := range matches {
		if file, err := os.OpenFile(filepath.Join(diskPath, match), os.O_WRONLY, 0); err == nil {
			_ = file.Close()
		} else if !errors.Is(err, fs.ErrNotExist) {
			shareNames = append(shareNames, path.Base(match))
		}
	}
	return shareNames
}
