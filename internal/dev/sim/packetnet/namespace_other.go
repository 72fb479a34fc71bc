//go:build !linux

package packetnet

import (
	"errors"
	"net/netip"
	"os"
)

func createNamespace(netip.Addr, string) (*Namespace, *os.File, error) {
	return nil, nil, errors.ErrUnsupported
}

func (*Namespace) runInside(func() error) error { return errors.ErrUnsupported }
