package packetnet

import (
	"context"
	"fmt"
	"net"
	"os"
)

// Namespace is the network of one site. It implements host.Network for IP addresses.
type Namespace struct{ file *os.File }

// OpenNamespace opens the result of GetPath, also in another process.
func OpenNamespace(path string) (*Namespace, error) {
	file, err := os.Open(path)
	return &Namespace{file}, err
}

// GetPath returns a path for OpenNamespace and nsenter(1), which is valid while the calling process holds n.
func (n *Namespace) GetPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// Listen binds address in the namespace.
func (n *Namespace) Listen(address string) (listener net.Listener, err error) {
	err = n.runInside(func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}

// Dial connects from the namespace to address.
func (n *Namespace) Dial(ctx context.Context, address string) (connection net.Conn, err error) {
	err = n.runInside(func() (err error) {
		connection, err = (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return err
	})
	return connection, err
}
