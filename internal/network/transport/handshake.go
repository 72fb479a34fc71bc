package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/multipath"
)

// expiredConnectionLifetime lets a caller renew a certificate that is not valid now. Closing the
// connection then makes it present the new one.
const expiredConnectionLifetime = time.Minute

// dispatchConnection completes the handshake and passes the connection to the server of its
// protocol, or forwards it to an agent without answering.
func (s *Server) dispatchConnection(
	ctx context.Context, raw net.Conn, rpcQueues []*ConnectionQueue, bulkQueue *ConnectionQueue, sessions *multipath.Acceptor,
) {
	recorder := &helloRecorder{Conn: raw, isRecording: s.relay != nil, web: s.web}
	socket := &socket{Conn: recorder, original: raw, traffic: &s.Traffic}
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{protocolRPC, protocolMultipath, protocolOptionalSubflow, protocolBulk},
		Certificates:                []tls.Certificate{*s.credentials.GetTLSCertificate()},
		ClientAuth:                  tls.RequestClientCert, // See caller.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	if s.relay != nil {
		config.NextProtos = append(config.NextProtos, protocolRelay)
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := s.checkOptionalSubflow(hello); err != nil || s.relay == nil {
			return nil, err
		}
		return recorder.inspectHello(hello)
	}
	if s.forwarder != nil {
		config.NextProtos = append(config.NextProtos, protocolForward)
	}
	if s.lookupHandler != nil {
		config.NextProtos = append(config.NextProtos, protocolLookup)
	}
	if s.tunnelDialer != nil {
		config.NextProtos = append(config.NextProtos, ProtocolTunnel)
	}
	config.NextProtos = declareVersions(config.NextProtos...)
	secure := tls.Server(socket, config)
	handshakeContext, cancel := context.WithTimeout(ctx, connectTimeout)
	err := secure.HandshakeContext(handshakeContext)
	cancel()
	if recorder.agentName != "" || err == nil && recorder.isWeb {
		s.connections.setOwner(raw, getHostOwner(kindExternal, raw))
	}
	if recorder.agentName != "" {
		s.relay.Forward(ctx, recorder.agentName, raw, recorder.recorded)
		return
	}
	if err == nil && recorder.isWeb {
		s.web.AddConnection(&secureConnection{Conn: secure, socket: socket})
		return
	}
	if err == nil {
		connection := &secureConnection{Conn: secure, socket: socket, caller: newCaller(s.trust, secure.ConnectionState())}
		certificate := connection.caller.certificate
		if certificate != nil && certificate.VerifyTime(s.trust.Clock.GetTime()) != nil {
			time.AfterFunc(expiredConnectionLifetime, func() { _ = raw.Close() })
		} else if certificate != nil && mayBeRefusedRenewal(certificate) {
			connection.caller.expiringConnection = raw
		}
		s.identifyCaller(ctx, connection.caller, raw)
		socket.Conn = newRawConnection(raw)
		protocol, _ := splitVersion(secure.ConnectionState().NegotiatedProtocol)
		switch protocol {
		case protocolRPC:
			rpcQueues[getLimitsIndex(connection.caller.owner.kind)].Add(connection)
			return
		case protocolLookup:
			s.serveLookups(ctx, connection)
			return
		case protocolMultipath, protocolOptionalSubflow:
			s.subflowCount.Add(1)
			defer s.subflowCount.Add(-1)
			err = sessions.ServeSubflow(ctx, connection, getMultipathPeer(connection.caller))
		case protocolForward:
			err = s.serveForwarding(ctx, connection, raw)
		case ProtocolTunnel:
			err = s.serveTunnel(ctx, connection)
		case protocolRelay:
			var agent principal.Principal
			// An agent below version.Minimum is accepted, so that its clients can report why the cores refuse it.
			if agent, err = connection.caller.authenticateCaller(ctx); err == nil && agent.Role == principal.RoleAgent {
				s.relay.AddConnection(ctx, agent, raw)
				return
			}
		default:
			bulkQueue.Add(connection)
			return
		}
	}
	s.logger.Debug("connection refused or ended", "address", raw.RemoteAddr(), "error", err)
	_ = raw.Close()
}

// identifyCaller gives a connection the limits of its caller's role. It does not wait for a site
// that is unknown, because that site may be asking to join.
func (s *Server) identifyCaller(ctx context.Context, remote *caller, raw net.Conn) {
	if remote.certificate == nil || s.trust.GetSite(remote.certificate.Principal.Site) == nil {
		return
	}
	if subject, err := remote.authenticateCaller(ctx); err == nil {
		remote.owner = getPrincipalOwner(subject)
		s.connections.setOwner(raw, remote.owner)
	}
}

// helloRecorder keeps the bytes of a ClientHello, in case it is meant for an agent.
type helloRecorder struct {
	net.Conn
	isRecording bool
	recorded    []byte // crypto/tls bounds it by the size of one handshake message
	agentName   string // once set, the handshake is abandoned and its alert is discarded
	web         *Web
	isWeb       bool
}

func (r *helloRecorder) inspectHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	r.isRecording = false
	if name, found := strings.CutSuffix(hello.ServerName, agentServerNameSuffix); found && name != "" {
		r.agentName = name
		return nil, errors.New("the connection is for an agent")
	}
	r.recorded = nil
	if r.isWeb = r.web != nil && hello.ServerName != nodeServerName; r.isWeb {
		return r.web.Config, nil
	}
	return nil, nil
}

func (r *helloRecorder) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	if r.isRecording {
		r.recorded = append(r.recorded, p[:n]...)
	}
	return n, err
}

func (r *helloRecorder) Write(p []byte) (int, error) {
	if r.agentName != "" {
		return len(p), nil
	}
	return r.Conn.Write(p)
}

// mayBeRefusedRenewal reports whether certificate belongs to a profile or an agent, whose access its expiry can end.
// A gateway uses short-lived certificates for S3 keys and console sessions, which it checks itself.
func mayBeRefusedRenewal(certificate *identity.Certificate) bool {
	return !certificate.Principal.Role.IsSiteNode() &&
		certificate.NotAfter.Sub(certificate.NotBefore) >= identity.CertificateLifetime
}
