// Package profile opens the identity of a user or administrator on a client machine.
//
// A profile directory holds profile.toml, the private key with its certificate, and a cache of the
// federation's registry. Any number of processes may use it at once, and it may be read-only.
package profile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const settingsFile = "profile.toml"

// refreshTimeout bounds how long Close waits for the first refresh of the registry. That was requested before any other
// call, so its reply is about to arrive if another one has. Tests change it.
var refreshTimeout = 250 * time.Millisecond

// Settings is the content of profile.toml.
type Settings struct {
	Version int      `toml:"version"`
	Proxy   string   `toml:"proxy,omitempty"`
	NoProxy []string `toml:"no_proxy,omitempty"`
	// AgentName is the agent of the user's site through which the profile publishes, if any.
	AgentName string `toml:"agent_name,omitempty"`
}

// Profile is an open profile. Trust is kept current until Close; use Trust.WaitForSite to look up
// a site that a core has named.
type Profile struct {
	Settings
	// Directory is "" for a profile from New.
	Directory   string
	Principal   principal.Principal
	Credentials *identity.Credentials
	Trust       *identity.Trust
	Dialer      *transport.Dialer
	Core        *coreclient.Connection

	cancel     context.CancelFunc
	background sync.WaitGroup
	// refreshed is closed once the first refresh of the registry has ended. It is nil for a profile from New.
	refreshed chan struct{}
}

// GetDefaultDirectory returns the profile in the user's configuration directory.
func GetDefaultDirectory() string {
	base, err := os.UserConfigDir()
	if err != nil {
		return ".fedstore"
	}
	return filepath.Join(base, "fedstore")
}

// ResolveDirectory returns directory, or the default directory if it is "".
func ResolveDirectory(directory string) string {
	if directory == "" {
		return GetDefaultDirectory()
	}
	return directory
}

// Exists reports whether directory holds a profile.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(ResolveDirectory(directory), settingsFile))
	return err == nil
}

// Create writes a profile to directory. The settings are written last and complete it.
func Create(directory string, settings Settings, credentials *identity.Credentials, federation *pb.SiteRegistry) error {
	directory = ResolveDirectory(directory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create profile: %w", err)
	}
	if err := removeForeignPositions(directory, federation.GetFederationId()); err != nil {
		return err
	}
	state := statedir.New(directory)
	if err := errors.Join(credentials.Save(state), identity.SaveRegistry(state, federation)); err != nil {
		return err
	}
	return SaveSettings(directory, settings)
}

// SaveSettings replaces the settings of the profile in directory.
func SaveSettings(directory string, settings Settings) error {
	settings.Version = config.FormatVersion
	return config.WriteFile(filepath.Join(ResolveDirectory(directory), settingsFile), settings)
}

// Open opens the profile in directory, or the default profile if directory is "". It renews
// the certificate if that is due, and again whenever it is until Close.
func Open(directory string) (*Profile, error) { return OpenOnHost(host.Host{}, directory) }

// OpenOnHost is Open with the network of machine.
func OpenOnHost(machine host.Host, directory string) (*Profile, error) {
	directory = ResolveDirectory(directory)
	settingsPath := filepath.Join(directory, settingsFile)
	var settings Settings
	if err := config.ReadFile(settingsPath, &settings); errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.New(errcode.Invalid, "no profile in %q; run 'fedstore login', or select one with --profile", directory)
	} else if err != nil {
		return nil, err
	}
	proxy, err := transport.ParseProxy(settings.Proxy, settings.NoProxy)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", settingsPath, err)
	}
	proxy.Host = machine
	state := statedir.New(directory)
	credentials, err := identity.LoadCredentials(state)
	if err != nil {
		return nil, err
	}
	trust, err := identity.LoadTrust(state)
	if err != nil {
		return nil, err
	}
	if err := renewIfDue(context.Background(), earlyRenewalTimeout, directory, credentials, trust, proxy); err != nil {
		return nil, err
	}
	profile := New(credentials, trust, proxy)
	profile.Settings, profile.Directory = settings, directory
	if err := profile.Dialer.SetRedirects(os.Getenv(transport.RedirectVariable)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	profile.cancel, profile.refreshed = cancel, make(chan struct{})
	profile.background.Go(func() { profile.Core.WatchRegistryAndReport(ctx, sync.OnceFunc(func() { close(profile.refreshed) })) })
	profile.background.Go(func() { profile.keepCertificateCurrent(ctx) })
	return profile, nil
}

// New returns a profile that exists only in memory. The caller keeps trust current.
func New(credentials *identity.Credentials, trust *identity.Trust, proxy transport.Proxy) *Profile {
	dialer := transport.NewDialer(credentials, trust, proxy)
	return &Profile{
		Principal:   credentials.GetPrincipal(),
		Credentials: credentials,
		Trust:       trust,
		Dialer:      dialer,
		Core:        coreclient.New(dialer, trust, credentials.GetPrincipal().Site),
		cancel:      func() {},
	}
}

// Close stops the background work and closes the connections. If a node has answered, it first waits for the
// registry, so that a short command also caches new addresses.
func (p *Profile) Close() error {
	if p.refreshed != nil && p.Dialer.Traffic.ReceivedBytes.Load() > 0 {
		select {
		case <-p.refreshed:
		case <-time.After(refreshTimeout):
		}
	}
	p.cancel()
	p.background.Wait()
	return p.Dialer.Close()
}
