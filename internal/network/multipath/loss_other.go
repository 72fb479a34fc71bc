//go:build !linux

package multipath

import "net"

func newLossReader(net.Conn) func() lossReport { return func() lossReport { return lossUnknown } }
