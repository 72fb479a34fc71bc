package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// A tunnel carries one connection between two cores through a third core, which sees only TLS records.
// After the handshake with the third core, the caller sends the target's site ID in four bytes. That core
// answers with tunnelOpened once it has connected to the target's address in its registry.
const tunnelOpened = 1

// dialTunnel returns a byte stream to the core of targetSite, through that of relaySite.
func (d *Dialer) dialTunnel(ctx context.Context, relaySite, targetSite string) (net.Conn, error) {
	connection, err := d.dialAddress(ctx, d.ResolveTarget(GetCoreTarget(d.trust.GetSite(relaySite))), ProtocolTunnel, "")
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	_, err = connection.Write(binary.BigEndian.AppendUint32(nil, d.trust.GetSite(targetSite).GetId()))
	if err == nil {
		_, err = io.ReadFull(connection, make([]byte, 1))
	}
	if !stop() || err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("the core of %s opened no tunnel: %s", relaySite, cmp.Or(ctx.Err(), err).Error())
	}
	return connection, nil
}

// ServeTunnels lets other cores connect to each other through this one, which reaches them with dialer.
func (s *Server) ServeTunnels(dialer *Dialer) { s.tunnelDialer = dialer }

// serveTunnel returns when either end closes, or ctx ends. The caller closes source.
func (s *Server) serveTunnel(ctx context.Context, source *secureConnection) error {
	roles := []principal.Role{principal.RoleCore}
	if _, err := source.caller.requireRole(ctx, roles); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = source.Close() })
	defer source.caller.watchRole(ctx, roles, cancel)()
	timer := time.AfterFunc(connectTimeout, cancel)
	destination, err := s.dialTunnelTarget(ctx, source)
	timer.Stop()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = destination.Close() })
	if _, err := source.Write([]byte{tunnelOpened}); err != nil {
		return err
	}
	var copies sync.WaitGroup
	for _, ends := range [][2]net.Conn{{source, destination}, {destination, source}} {
		copies.Go(func() {
			defer cancel()
			_, _ = io.Copy(ends[0], ends[1]) // The two cores report a broken connection themselves.
		})
	}
	copies.Wait()
	return nil
}

func (s *Server) dialTunnelTarget(ctx context.Context, source io.Reader) (net.Conn, error) {
	var siteID uint32
	if err := binary.Read(source, binary.BigEndian, &siteID); err != nil {
		return nil, err
	}
	for _, site := range s.trust.GetRegistry().GetSites() {
		if site.GetId() == siteID && site.GetState() != pb.SiteState_SITE_STATE_LOST &&
			site.GetName() != s.credentials.GetPrincipal().Site {
			return s.tunnelDialer.proxy.Dial(ctx, s.tunnelDialer.ResolveTarget(GetCoreTarget(site)).Address)
		}
	}
	return nil, fmt.Errorf("the target of a tunnel has site ID %d, expected that of another site that is not lost", siteID)
}
