package sim

import (
	"context"
	"net"

	"github.com/fedstore/fedstore/internal/network/config"
)

// BlockPort makes the port of site's node with role refuse new connections from other sites.
func (f *Federation) BlockPort(site, role string) error {
	node, err := config.LoadNode(f.getConfigPath(site, role))
	if err != nil {
		return err
	}
	return f.updateNetwork(func(current *state) error {
		current.BlockedAddresses = append(current.BlockedAddresses, node.AdvertiseAddress)
		return nil
	})
}

// UnblockPorts reverts every BlockPort.
func (f *Federation) UnblockPorts() error {
	return f.updateNetwork(func(current *state) error {
		current.BlockedAddresses = nil
		return nil
	})
}

// MoveNode stops site's node with role and starts it on port. It returns the new address.
func (f *Federation) MoveNode(ctx context.Context, site, role, port string) (address string, _ error) {
	if err := f.KillTarget(ctx, getProcessName(site, role)); err != nil {
		return "", err
	}
	err := config.UpdateNode(f.getConfigPath(site, role), func(node *config.Node) {
		host, _, _ := net.SplitHostPort(node.AdvertiseAddress) // LoadNode has validated it.
		address = net.JoinHostPort(host, port)
		node.ListenAddress, node.AdvertiseAddress = address, address
	})
	if err != nil {
		return "", err
	}
	return address, f.startNode(site, role)
}
