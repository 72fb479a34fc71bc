package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// A gateway forwards connections of its site's users and agents to the federation's nodes. After the handshake the
// client sends an address, and the gateway an error message, which is empty once it has connected. Neither then sends
// another TLS record, and the gateway joins the two TCP connections. It sees only the TLS records between their ends.

// maxForwardTextSize bounds both texts, in bytes.
const maxForwardTextSize = 1 << 10

var forwardedRoles = []principal.Role{principal.RoleUser, principal.RoleAdmin, principal.RoleAgent}

// Forwarder is the gateway's part.
type Forwarder struct {
	// DialNode connects to address, which comes from a client, if that is the address of a node.
	DialNode func(ctx context.Context, address string) (net.Conn, error)
	// JoinConnections copies both ways until either side ends.
	JoinConnections func(client, node net.Conn)
}

// SetForwarder makes the server forward connections.
func (s *Server) SetForwarder(forwarder *Forwarder) { s.forwarder = forwarder }

func writeText(connection io.Writer, text string) error {
	text = text[:min(len(text), maxForwardTextSize)]
	_, err := connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(text))), text...))
	return err
}

func readText(connection io.Reader) (string, error) {
	var size uint16
	if err := binary.Read(connection, binary.BigEndian, &size); err != nil {
		return "", err
	}
	if size > maxForwardTextSize {
		return "", fmt.Errorf("a text has %d bytes, expected at most %d", size, maxForwardTextSize)
	}
	text := make([]byte, size)
	_, err := io.ReadFull(connection, text)
	return string(text), err
}

// dialThroughGateway returns a byte stream to address.
func (d *Dialer) dialThroughGateway(ctx context.Context, gateway Target, address string) (net.Conn, error) {
	connection, err := d.dialAnyWay(ctx, gateway, protocolForward)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	var refusal string
	if err = writeText(connection, address); err == nil {
		refusal, err = readText(connection)
	}
	if refusal != "" {
		err = fmt.Errorf("%q", refusal)
	}
	if !stop() || err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("%s did not forward the connection: %s", gateway, cmp.Or(ctx.Err(), err).Error())
	}
	return connection.socket.Conn, nil
}

// serveForwarding returns when either end closes, the client is revoked, or ctx ends. The caller closes raw, the connection beneath client.
func (s *Server) serveForwarding(ctx context.Context, client *secureConnection, raw net.Conn) error {
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	node, err := s.dialForwardingTarget(ctx, client)
	if err != nil {
		return errors.Join(err, writeText(client, err.Error()))
	}
	defer node.Close()
	defer client.caller.watchRole(ctx, forwardedRoles, func() { _, _ = raw.Close(), node.Close() })()
	if err := writeText(client, ""); err != nil {
		return err
	}
	s.forwarder.JoinConnections(raw, node)
	return nil
}

func (s *Server) dialForwardingTarget(ctx context.Context, client *secureConnection) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = client.Close() })()
	address, err := readText(client)
	if err != nil {
		return nil, err
	}
	subject, err := client.caller.requireRole(ctx, forwardedRoles)
	if err != nil {
		return nil, err
	}
	if site := s.credentials.GetPrincipal().Site; subject.Site != site {
		return nil, errcode.New(errcode.Denied, "a gateway of site %s forwards no connection of %s", site, subject)
	}
	return s.forwarder.DialNode(ctx, address)
}
