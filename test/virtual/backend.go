package virtual

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/cli"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// backend implements sim.Backend with goroutines.
type backend struct {
	*memnet.Network
	mutex              sync.Mutex
	processes          map[string]*process
	successfulCommands []string
}

func newBackend() *backend { return &backend{Network: memnet.New(), processes: map[string]*process{}} }

func (b *backend) getBackend() *backend { return b }

func getBackend(federation *simtest.Federation) *backend {
	return federation.Backend.(interface{ getBackend() *backend }).getBackend()
}

// ListSuccessfulCommands returns each command line that has exited with code 0, also during the set-up.
func ListSuccessfulCommands(federation *simtest.Federation) []string {
	b := getBackend(federation)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.successfulCommands)
}

type process struct {
	host   *memnet.Host
	cancel context.CancelFunc
}

// GetNetwork returns the network of a federation that Run has started.
func GetNetwork(federation *simtest.Federation) *memnet.Network {
	return getBackend(federation).Network
}

type hostSetupKey struct{}

// WithHostSetup returns a context whose commands pass their host to setUp before they start.
func WithHostSetup(ctx context.Context, setUp func(*memnet.Host)) context.Context {
	return context.WithValue(ctx, hostSetupKey{}, setUp)
}

// runOnHost runs without inotify, whose reader would stop virtual time.
func runOnHost(ctx context.Context, network *memnet.Host, arguments []string, stdout, stderr io.Writer) int {
	defer network.Close()
	return cli.RunOnHost(ctx, host.Host{Network: network, LacksNotifications: true}, arguments, stdout, stderr)
}

func (b *backend) RunCommand(ctx context.Context, site string, arguments []string, stdout, stderr io.Writer) int {
	network := b.NewHost("command", site)
	if setUp, found := ctx.Value(hostSetupKey{}).(func(*memnet.Host)); found {
		setUp(network)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	exitCode := runOnHost(ctx, network, arguments, stdout, stderr)
	if exitCode == 0 {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.successfulCommands = append(b.successfulCommands, strings.Join(arguments, " "))
	}
	return exitCode
}

func (b *backend) StartProcess(name, site string, arguments []string, log io.WriteCloser) {
	ctx, cancel := context.WithCancel(context.Background())
	started := &process{b.NewHost(name, site), cancel}
	b.setProcess(name, started)
	go func() {
		defer b.setProcess(name, nil)
		defer log.Close()
		defer cancel()
		runOnHost(ctx, started.host, arguments, log, log)
	}()
}

func (b *backend) setProcess(name string, current *process) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.processes[name] = current
}

func (b *backend) getProcess(name string) *process {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.processes[name]
}

func (b *backend) IsRunning(name string) bool { return b.getProcess(name) != nil }

// KillProcess closes the sockets first, so that peers see a crash. The node still closes its files.
func (b *backend) KillProcess(name string) {
	if running := b.getProcess(name); running != nil {
		running.host.Close()
		running.cancel()
	}
}

func (b *backend) SetPaused(name string, isPaused bool) {
	if running := b.getProcess(name); running != nil {
		running.host.SetPaused(isPaused)
	}
}

func (b *backend) Dial(ctx context.Context, address string) (net.Conn, error) {
	return b.NewHost("test", "").Dial(ctx, address)
}
