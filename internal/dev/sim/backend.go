package sim

import (
	"context"
	"io"
	"net"
	"strings"

	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

// Backend replaces the processes and the network of the operating system.
type Backend interface {
	// RunCommand runs fedstore at site, which is empty if it is unknown, and returns its exit code.
	RunCommand(ctx context.Context, site string, arguments []string, stdout, stderr io.Writer) int
	// StartProcess runs fedstore in the background, and closes log when it has ended.
	StartProcess(name, site string, arguments []string, log io.WriteCloser)
	IsRunning(name string) bool
	// KillProcess begins to end the process, if it runs.
	KillProcess(name string)
	SetPaused(name string, isPaused bool)
	SetConditions(wan.Conditions)
	GetTraffic() map[string]wan.Traffic
	// Dial connects from outside the sites.
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// findSiteOf returns the site with whose name that of a process or profile begins, or "".
func (f *Federation) findSiteOf(name string) (site string) {
	topology, _ := f.GetTopology()
	for _, candidate := range topology.Sites {
		if strings.HasPrefix(name, candidate.Name+"-") && len(candidate.Name) > len(site) {
			site = candidate.Name
		}
	}
	return site
}
