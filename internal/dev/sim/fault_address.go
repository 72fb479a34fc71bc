package sim

import "github.com/fedstore/fedstore/internal/network/config"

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
