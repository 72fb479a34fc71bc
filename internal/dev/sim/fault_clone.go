package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/network/config"
)

const (
	cloneSuffix = "-clone"
	// clonePortOffset is added to the port of a cloned node, which runs on its site's host.
	clonePortOffset = 100
)

// GetCloneDirectory returns the directory with the configuration and the disks of the clone of process.
func (f *Federation) GetCloneDirectory(process string) string { return f.getPath("clones", process) }

// CloneNode copies the configuration, state directories and disks of a store, gateway or agent, as a
// clone of its machine would. The clone has its own port, and no spare directories.
func (f *Federation) CloneNode(process string) error {
	original, err := f.resolveTarget(process)
	if err != nil {
		return err
	}
	if len(original.roles) != 1 || original.roles[0] == "core" {
		return errcode.New(errcode.Invalid, "%q is not a store, gateway or agent", process)
	}
	node, err := config.LoadNode(f.getConfigPath(original.site, original.roles[0]))
	if err != nil {
		return err
	}
	directory := f.GetCloneDirectory(process)
	for kind, paths := range map[string][]string{"state": node.StateDirectories, "disk": node.Disks} {
		for index, path := range paths {
			paths[index] = filepath.Join(directory, fmt.Sprint(kind, index+1))
			if err := copyLiveDirectory(paths[index], path); err != nil {
				return err
			}
		}
	}
	node.SpareDirectories, node.MetricsAddress = nil, ""
	for _, address := range []*string{&node.ListenAddress, &node.AdvertiseAddress} {
		if host, port, err := net.SplitHostPort(*address); err == nil {
			number, _ := strconv.Atoi(port) // LoadNode has validated it.
			*address = net.JoinHostPort(host, strconv.Itoa(number+clonePortOffset))
		}
	}
	return node.Save(filepath.Join(directory, "node.toml"))
}

// copyLiveDirectory starts again if a running node removes a file during the copy. The copy of a
// directory that a wiped disk lacks is absent too.
func copyLiveDirectory(destination, source string) (err error) {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		if err := os.RemoveAll(destination); err != nil {
			return err
		}
		if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
			return os.MkdirAll(filepath.Dir(destination), 0o700)
		}
		if err = os.CopyFS(destination, os.DirFS(source)); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// StartClone starts the clone that CloneNode made of process, unless it is running.
func (f *Federation) StartClone(process string) error {
	path := filepath.Join(f.GetCloneDirectory(process), "node.toml")
	node, err := config.LoadNode(path)
	if err != nil {
		return err
	}
	return f.startProcess(process+cloneSuffix, "serve", string(node.Role), "--config", path)
}

// KillClone ends the clone of process with SIGKILL.
func (f *Federation) KillClone(ctx context.Context, process string) error {
	return f.killProcesses(ctx, []string{process + cloneSuffix})
}
