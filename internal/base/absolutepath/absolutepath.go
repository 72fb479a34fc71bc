// Package absolutepath makes a user's path absolute without changing the file that it names.
package absolutepath

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// ResolvePath is filepath.Abs, but gives ".." the meaning that it has for the kernel, also after a symbolic link or in
// a working directory that was entered through one. Links after the last ".." stay.
func ResolvePath(path string) (string, error) {
	end := strings.LastIndex("/"+path+"/", "/../") + len("..")
	if end < len("..") || runtime.GOOS == "windows" { // Windows itself removes ".." lexically.
		return filepath.Abs(path)
	}
	prefix := path[:end]
	if !filepath.IsAbs(prefix) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		prefix = workingDirectory + "/" + prefix
	}
	resolved, err := filepath.EvalSymlinks(prefix)
	if err != nil {
		return "", errcode.New(errcode.NotFound, "resolve %q: %w", path, err)
	}
	return filepath.Join(resolved, path[end:]), nil
}
