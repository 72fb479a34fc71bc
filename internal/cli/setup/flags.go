package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/absolutepath"
	"github.com/fedstore/fedstore/internal/base/blockdevice"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
)

const defaultBasePort = 7400

// siteFlags are the flags that init and site join share.
type siteFlags struct {
	proxy                         proxyFlags
	configDirectory               string
	host, listenHost              string
	basePort                      uint16
	metricsAddress                string
	regions, metadataDisks, disks []string
	linkRate                      linkRateFlag
	pledge                        command.ByteSize
	allowSharedDevice             bool
}

func (f *siteFlags) registerFlags(subcommand *cobra.Command) {
	f.proxy.registerFlags(subcommand)
	f.registerMachineFlags(subcommand)
	flags := subcommand.Flags()
	flags.StringVar(&f.configDirectory, "config-dir", "", "directory that receives core.toml, gateway.toml and store.toml")
	flags.Uint16Var(&f.basePort, "base-port", defaultBasePort, "port of the core; the gateway and the store use the next two")
	flags.StringVar(&f.metricsAddress, "metrics-address", "", "HOST:PORT of the core's unauthenticated metrics server; the gateway and the store use the next two ports")
	flags.StringSliceVar(&f.regions, "region", nil, "legal region of the site; the first is the default (repeatable)")
	flags.Var(&f.pledge, "pledge", "capacity for other sites' fragments, such as 300TB")
	flags.Var(&f.linkRate, "link-mbit", linkRateUsage)
	markRequired(subcommand, "config-dir", "region", "pledge", "disk")
}

// registerMachineFlags adds the flags that describe this machine's address and disks.
func (f *siteFlags) registerMachineFlags(subcommand *cobra.Command) {
	flags := subcommand.Flags()
	flags.StringVar(&f.host, "host", "", "host name or IP address at which other sites reach this one")
	flags.StringVar(&f.listenHost, "listen-host", "", "address to listen on, such as 0.0.0.0 (default: --host)")
	flags.StringArrayVar(&f.metadataDisks, "metadata-disk", nil, "directory for metadata and keys; give two, on separate devices")
	flags.StringArrayVar(&f.disks, "disk", nil, "directory for fragments, one for each device (repeatable)")
	flags.BoolVar(&f.allowSharedDevice, "allow-shared-device", false, "for trials: create missing disk directories and accept several on one device")
	markRequired(subcommand, "host", "metadata-disk")
}

// validateMachine checks the flags of registerMachineFlags, and makes their paths absolute.
func (f *siteFlags) validateMachine() error {
	if err := errors.Join(makeAbsolute(f.metadataDisks), makeAbsolute(f.disks)); err != nil {
		return err
	}
	if len(f.metadataDisks) < 2 && !f.allowSharedDevice {
		return errcode.New(errcode.Invalid, "give --metadata-disk twice, so that the site's keys and metadata survive the loss of a disk")
	}
	for _, disk := range f.disks {
		if slices.Contains(f.metadataDisks, disk) {
			return errcode.New(errcode.Invalid, "%q is both --disk and --metadata-disk; use two directories", disk)
		}
	}
	if config.ValidateAddress(net.JoinHostPort(f.host, "1")) != nil {
		return errcode.New(errcode.Invalid, "--host %q must be a host name or IP address, without a port, that other sites can connect to", f.host)
	}
	return nil
}

func (f *siteFlags) planNode(site string, role principal.Role, portOffset int) *config.Node {
	port := strconv.Itoa(int(f.basePort) + portOffset)
	node := &config.Node{
		Version: config.FormatVersion, Role: role, Site: site, Name: string(role),
		ListenAddress: net.JoinHostPort(f.host, port), AdvertiseAddress: net.JoinHostPort(f.host, port),
		Proxy: f.proxy.url, NoProxy: f.proxy.noProxy, AllowSharedDevice: f.allowSharedDevice,
		MetricsAddress: f.metricsAddress, // Validate rejects it if it cannot be parsed below.
	}
	if f.listenHost != "" {
		node.ListenAddress = net.JoinHostPort(f.listenHost, port)
	}
	if host, portText, err := net.SplitHostPort(f.metricsAddress); err == nil {
		if port, err := strconv.Atoi(portText); err == nil {
			node.MetricsAddress = net.JoinHostPort(host, strconv.Itoa(port+portOffset))
		}
	}
	for _, disk := range f.metadataDisks {
		node.StateDirectories = append(node.StateDirectories, filepath.Join(disk, string(role)))
	}
	for _, disk := range f.disks {
		node.SpareDirectories = append(node.SpareDirectories, filepath.Join(disk, string(role)))
	}
	return node
}

func makeAbsolute(paths []string) (err error) {
	for i, path := range paths {
		if paths[i], err = absolutepath.ResolvePath(path); err != nil || path == "" {
			return errcode.New(errcode.Invalid, "%q is not a usable directory name", path)
		}
	}
	return nil
}

// prepareDisks requires existing directories, since a missing one may be an absent mount.
func (f *siteFlags) prepareDisks(flagName string, paths []string) error {
	for _, path := range paths {
		if f.allowSharedDevice {
			if err := os.MkdirAll(path, 0o700); err != nil {
				return errcode.New(errcode.Invalid, "%s: %w", flagName, err)
			}
			continue
		}
		if _, err := statDirectory(flagName, path); err != nil {
			return err
		}
		if err := checkWriteAccess(path); err != nil {
			return errcode.New(errcode.Invalid, "%s %q is not writable: %w; give it to the user who runs the nodes, with chown", flagName, path, err)
		}
	}
	for index, path := range paths {
		if err := blockdevice.CheckPath(path, paths[:index]); err != nil && !f.allowSharedDevice {
			return fmt.Errorf("%s %w; use separate devices, or --allow-shared-device for a trial", flagName, err)
		}
	}
	return nil
}

func statDirectory(flagName, path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "%s: %w", flagName, err)
	}
	if !info.IsDir() {
		return nil, errcode.New(errcode.Invalid, "%s: %q is not a directory", flagName, path)
	}
	return info, nil
}
