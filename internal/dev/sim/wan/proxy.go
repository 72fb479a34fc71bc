package wan

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// ProxyPort is the port of every site's proxy.
	ProxyPort = "7390"
	// connectTimeout bounds a connection attempt across a cut link, as SYN retransmission does.
	connectTimeout = 30 * time.Second
	// receiveBufferSize keeps the kernel from absorbing megabytes that the link has not carried.
	receiveBufferSize = 512 << 10
)

func (n *Network) startProxy(ctx context.Context, host string, source *endpoint) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, ProxyPort))
	if err != nil {
		return fmt.Errorf("start proxy of site %s: %w", source.name, err)
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for ctx.Err() == nil {
			client, err := listener.Accept()
			if err != nil {
				time.Sleep(10 * time.Millisecond) // File descriptors may be exhausted.
				continue
			}
			go n.serveTunnel(ctx, source, client.(*net.TCPConn))
		}
	}()
	return nil
}

func (n *Network) serveTunnel(ctx context.Context, source *endpoint, client *net.TCPConn) {
	defer client.Close()
	reader := bufio.NewReader(client)
	request, err := http.ReadRequest(reader)
	current := n.current.Load()
	if err != nil || current == nil {
		return
	}
	host, _, _ := net.SplitHostPort(request.Host)
	destination := current.endpointsByHost[host]
	if request.Method != http.MethodConnect || destination == nil ||
		source != destination && slices.Contains(current.BlockedAddresses, request.Host) {
		_, _ = io.WriteString(client, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
		return
	}
	server, err := n.dialSite(ctx, Path{source.name, destination.name}, request.Host)
	if err != nil {
		_, _ = io.WriteString(client, "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n")
		return
	}
	defer server.Close()
	if _, err := io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}
	if slices.Contains(current.UnrelayedSites, source.name) && IsCoreTunnel(reader) {
		return
	}
	_ = client.SetReadBuffer(receiveBufferSize)
	_ = server.SetReadBuffer(receiveBufferSize)

	var flows sync.WaitGroup
	flows.Go(func() { n.forwardFlow(ctx, source, destination, reader, client, server) })
	n.forwardFlow(ctx, destination, source, server, server, client)
	flows.Wait()
}

// dialSite connects to address in the time of one round trip, like a TCP handshake.
func (n *Network) dialSite(ctx context.Context, path Path, address string) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, direction := range []Path{path, {From: path.To, To: path.From}} {
		delay, err := n.waitUntilConnected(ctx, direction)
		if err != nil {
			return nil, err
		}
		time.Sleep(delay)
	}
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return connection.(*net.TCPConn), nil
}
