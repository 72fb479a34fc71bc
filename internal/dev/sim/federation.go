// Package sim runs a federation on one Linux machine, without root. Every node is its own process,
// set up with the commands that a deployment uses. Each site has its own loopback address, and
// reaches the others through its proxy in package wan. With root, package packetnet can carry the traffic instead.
package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

const stateFormatVersion = 1

// state is the content of simulation.json.
type state struct {
	FormatVersion int
	// Subnet is the first three bytes of every site's address, such as "127.31.7".
	Subnet      string
	PublishRoot string
	Topology    Topology
	Cuts        []wan.Path
	// BlockedAddresses and UnrelayedSites are those of wan.Conditions.
	BlockedAddresses, UnrelayedSites []string
	// DiskIDs maps the path of a fragment disk to the ID in its first label.
	DiskIDs map[string]string
	// Destroyed lists the sites that are not restarted.
	Destroyed []string
	// Complete is set once every site of the initial topology has been set up.
	Complete bool
}

// Federation is a handle on a simulation directory. It is safe for concurrent use, also with
// handles in other processes.
type Federation struct {
	Directory string
	// Executable is the fedstore binary that runs nodes and commands.
	Executable string
	// SelectExecutable, unless nil, replaces Executable for the process or profile called name, such as site01-user.
	SelectExecutable func(name string) string
	// Attached ends the nodes that this handle starts when the calling process ends.
	Attached bool
	// Subnet, such as "127.255.1", replaces the random one of a new federation.
	Subnet string
	// Backend, unless nil, runs the nodes and commands in place of Executable.
	Backend Backend
}

// Open returns a handle on directory that runs the calling executable.
func Open(directory string) (*Federation, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	return &Federation{Directory: directory, Executable: executable}, err
}

// WithExecutable returns a handle on the same simulation that runs nodes and commands with executable.
func (f *Federation) WithExecutable(executable string) *Federation {
	handle := *f
	handle.Executable = executable
	return &handle
}

func (f *Federation) getPath(elements ...string) string {
	return filepath.Join(append([]string{f.Directory}, elements...)...)
}

// GetUserProfile returns the profile directory of site's user.
func (f *Federation) GetUserProfile(site string) string { return f.getPath("profiles", site+"-user") }

// GetAdminProfile returns the profile directory of site's administrator.
func (f *Federation) GetAdminProfile(site string) string { return f.getPath("profiles", site+"-admin") }

// GetUser returns the address of site's user.
func GetUser(site string) string { return userName + "@" + site }

func (s *state) getHost(site string) string {
	subnet := s.Subnet
	if s.Topology.Packets != nil {
		subnet = packetnet.Subnet
	}
	return fmt.Sprintf("%s.%d", subnet, s.Topology.findSite(site)+1)
}

func (s *state) requireSite(site string) error {
	if s.Topology.findSite(site) < 0 {
		return errcode.New(errcode.NotFound, "the simulation has no site %q", site)
	}
	return nil
}

func (f *Federation) loadState() (*state, error) {
	path := f.getPath("simulation.json")
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.New(errcode.NotFound, "%q holds no simulation; create one with 'fedstore sim up'", f.Directory)
	} else if err != nil {
		return nil, err
	}
	loaded := &state{}
	if err := json.Unmarshal(data, loaded); err != nil {
		return nil, fmt.Errorf("decode %q: %w", path, err)
	}
	if loaded.FormatVersion != stateFormatVersion {
		return nil, fmt.Errorf("%q has format version %d, expected %d", path, loaded.FormatVersion, stateFormatVersion)
	}
	return loaded, nil
}

func (f *Federation) saveState(current *state) error {
	data, err := json.MarshalIndent(current, "", "  ")
	if err != nil {
		return err
	}
	path := f.getPath("simulation.json")
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// updateState applies change to the stored state under a file lock, and returns the new state.
func (f *Federation) updateState(change func(*state) error) (*state, error) {
	lock, err := lockDirectory(f.Directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	current, err := f.loadState()
	if err != nil {
		return nil, err
	}
	if err := change(current); err != nil {
		return nil, err
	}
	return current, f.saveState(current)
}

// GetTopology returns the simulation's current topology.
func (f *Federation) GetTopology() (Topology, error) {
	current, err := f.loadState()
	if err != nil {
		return Topology{}, err
	}
	return current.Topology, nil
}
