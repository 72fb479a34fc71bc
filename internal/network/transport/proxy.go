package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/host"
)

// maxProxyResponseSize bounds the header of a reply to CONNECT, in bytes.
const maxProxyResponseSize = 8 << 10

// Proxy routes outbound connections through an HTTP CONNECT proxy. The zero value connects
// directly.
type Proxy struct {
	// Host opens the connections.
	Host host.Host

	url     *url.URL
	noProxy []string
	logins  *loginLimiter
}

// ParseProxy parses http://[USER:PASSWORD@]HOST:PORT, or "" for no proxy. Each entry of noProxy
// is a host with its subdomains, HOST:PORT, a CIDR prefix, or "*".
func ParseProxy(proxyURL string, noProxy []string) (Proxy, error) {
	if proxyURL == "" {
		return Proxy{}, nil
	}
	parsed, err := url.Parse(proxyURL)
	if err != nil || parsed.Scheme != "http" || parsed.Hostname() == "" || parsed.Port() == "" {
		// Everything before an at sign may be a password.
		return Proxy{}, errcode.New(errcode.Invalid, "proxy %q is not of the form http://HOST:PORT", proxyURL[strings.LastIndex(proxyURL, "@")+1:])
	}
	return Proxy{url: parsed, noProxy: noProxy, logins: newLoginLimiter()}, nil
}

func (p Proxy) isDirect(address string) bool {
	if p.url == nil {
		return true
	}
	address = strings.ToLower(address)
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	for _, entry := range p.noProxy {
		entry = strings.TrimPrefix(strings.ToLower(entry), ".")
		prefix, _ := netip.ParsePrefix(entry)
		if entry == "*" || entry == address || entry == host || prefix.Contains(ip) || !ip.IsValid() && strings.HasSuffix(host, "."+entry) {
			return true
		}
	}
	return false
}

var errConnectRefused = errors.New("CONNECT failed")

// Dial returns a TCP connection that leads to address.
func (p Proxy) Dial(ctx context.Context, address string) (net.Conn, error) {
	if _, _, err := net.SplitHostPort(address); err != nil || strings.ContainsAny(address, " \r\n") {
		return nil, fmt.Errorf("address %q is not of the form HOST:PORT", address)
	}
	if p.isDirect(address) {
		return p.Host.Dial(ctx, address)
	}
	releaseLogin, err := p.logins.reserveLogin(address)
	if err != nil {
		return nil, fmt.Errorf("proxy %s: %w", p.url.Host, err)
	}
	isAnswered := false
	defer func() {
		if !isAnswered {
			releaseLogin()
		}
	}()
	connection, err := p.Host.Dial(ctx, p.url.Host)
	if err == nil {
		stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
		err = p.requestTunnel(connection, address)
		isAnswered = err == nil || errors.Is(err, errConnectRefused)
		if !stop() {
			err = ctx.Err()
		}
		if err == nil {
			return connection, nil
		}
		_ = connection.Close()
	}
	return nil, fmt.Errorf("proxy %s: %w", p.url.Host, err)
}

func (p Proxy) requestTunnel(connection net.Conn, address string) error {
	request := "CONNECT " + address + " HTTP/1.1\r\nHost: " + address + "\r\n"
	if user := p.url.User; user != nil {
		password, _ := user.Password()
		request += "Proxy-Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)) + "\r\n"
	}
	if _, err := connection.Write([]byte(request + "\r\n")); err != nil {
		return err
	}
	// The TLS client speaks first, so no byte of the tunnel can follow a successful reply yet.
	header := make([]byte, 0, maxProxyResponseSize)
	for !bytes.Contains(header, []byte("\r\n\r\n")) {
		if len(header) == cap(header) {
			return errors.New("the reply to CONNECT has no end of header")
		}
		n, err := connection.Read(header[len(header):cap(header)])
		if header = header[:len(header)+n]; err != nil {
			return fmt.Errorf("read the reply to CONNECT: %w", err)
		}
	}
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(header)), &http.Request{Method: http.MethodConnect})
	if err != nil {
		return fmt.Errorf("parse the reply to CONNECT: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("%w with status %.80q", errConnectRefused, response.Status)
	}
	if p.url.User != nil && response.StatusCode == http.StatusProxyAuthRequired {
		p.logins.recordLogin(address, err)
	} else {
		p.logins.recordLogin(address, nil)
	}
	return err
}
