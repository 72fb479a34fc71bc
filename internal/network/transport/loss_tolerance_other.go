//go:build !linux

package transport

import "net"

func getCongestionControl(net.Conn) (algorithm string, setAlgorithm func(name string) error) {
	return "", nil
}
