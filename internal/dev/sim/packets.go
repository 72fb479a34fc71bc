package sim

import (
	"errors"
	"io/fs"
	"os"

	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

// packetPriority is the nice value of a network process that forwards packets. It keeps the nodes' bursts of CPU from delaying them.
const packetPriority = "-15"

// raiseSessionPriority applies packetPriority to the session of the network process, which has no other member.
// A kernel with autogroups compares nice values only within a session.
func raiseSessionPriority() {
	if file, err := os.OpenFile("/proc/self/autogroup", os.O_WRONLY, 0); err == nil {
		_, _ = file.WriteString(packetPriority) // The counter of late packets shows a failure.
		_ = file.Close()
	}
}

// getNamespacePath returns a symbolic link to the namespace of site, which exists only with packet-level links.
func (f *Federation) getNamespacePath(site string) string { return f.getPath("namespaces", site) }

// applyPacketConditions also links the namespaces of new sites into the simulation's directory.
func (f *Federation) applyPacketConditions(network *packetnet.Network, conditions wan.Conditions) error {
	if err := errors.Join(network.SetConditions(conditions), os.MkdirAll(f.getPath("namespaces"), 0o700)); err != nil {
		return err
	}
	for _, site := range conditions.Sites {
		if err := os.Symlink(network.GetNamespace(site.Name).GetPath(), f.getNamespacePath(site.Name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// getCommandLine returns the program and arguments that run fedstore in the network of the process or profile called name.
func (f *Federation) getCommandLine(name string, arguments []string) []string {
	line := append([]string{f.Executable}, arguments...)
	if f.SelectExecutable != nil {
		line[0] = f.SelectExecutable(name)
	}
	if topology, _ := f.GetTopology(); topology.Packets == nil {
		return line
	}
	if name == networkProcess {
		// Executable may be a release without packet-level links.
		line[0], _ = os.Executable()
		return append([]string{"nice", "-n", packetPriority}, line...)
	}
	if site := f.findSiteOf(name); site != "" {
		return append([]string{"nsenter", "--net=" + f.getNamespacePath(site)}, line...)
	}
	return line
}

// OpenHost returns the network in which the calling process can use the profiles of site.
func (f *Federation) OpenHost(site string) (host.Host, error) {
	if topology, err := f.GetTopology(); err != nil || topology.Packets == nil {
		return host.Host{}, err
	}
	namespace, err := packetnet.OpenNamespace(f.getNamespacePath(site))
	return host.Host{Network: namespace}, err
}
