// Package transport connects users and nodes with mutual TLS 1.3.
//
// A node has one port. ALPN selects gRPC ("h2"), for control calls, or HTTP/1.1, for bulk bytes,
// so the two never share a connection. A core also has one for frequent lookups, and one for tunnels. Large transfers
// between sites run either protocol on the streams of a multipath session.
//
// A client verifies the server before it sends anything. A server verifies the caller before every
// gRPC and bulk handler runs, and the handler checks its role with RequirePeer. Errors keep their
// errcode code in every protocol.
package transport

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// The ALPN protocols of a node's port.
const (
	protocolRPC    = "h2"
	protocolBulk   = "http/1.1"
	protocolRelay  = "fedstore-relay/1"
	protocolLookup = "fedstore-lookup/1"
	// protocolForward asks a gateway to connect its site's user or agent to a node.
	protocolForward = "fedstore-forward/1"
	// protocolMultipath is one subflow of a session of package multipath.
	protocolMultipath = "fedstore-multipath/1"
	// protocolOptionalSubflow is one that the session can do without.
	protocolOptionalSubflow = "fedstore-multipath-optional/1"
	// ProtocolTunnel asks a core to relay a connection to another core.
	ProtocolTunnel = "fedstore-tunnel/1"
)

// A gateway routes on the TLS server name. Any other than these is from a browser or an S3 client.
const (
	nodeServerName = "node.fedstore.invalid"
	// agentServerNameSuffix follows an agent's name.
	agentServerNameSuffix = "-agent.fedstore.invalid"
)

// Target is an address and the principal that must answer there.
type Target struct {
	Address string
	// Peer with an empty Name accepts any name.
	Peer principal.Principal
}

func (t Target) String() string { return t.Peer.String() + " at " + t.Address }

// GetCoreTarget returns the core of site.
func GetCoreTarget(site *pb.Site) Target {
	return Target{Address: site.GetCoreAddress(), Peer: principal.Principal{Site: site.GetName(), Role: principal.RoleCore}}
}

// GetGatewayTargets returns the gateways of site.
func GetGatewayTargets(site *pb.Site) []Target {
	return getTargetsAtGateways(site, principal.RoleGateway, "")
}

// GetAgentTargets returns the routes to an agent, one through each gateway of its site.
func GetAgentTargets(site *pb.Site, agentName string) []Target {
	return getTargetsAtGateways(site, principal.RoleAgent, agentName)
}

func getTargetsAtGateways(site *pb.Site, role principal.Role, name string) []Target {
	targets := make([]Target, len(site.GetGatewayAddresses()))
	for i, address := range site.GetGatewayAddresses() {
		targets[i] = Target{Address: address, Peer: principal.Principal{Site: site.GetName(), Role: role, Name: name}}
	}
	return targets
}

// GetStoreTarget returns the store that holds group.
func GetStoreTarget(group *pb.Group) Target {
	return Target{Address: group.GetStoreAddress(), Peer: principal.Principal{Site: group.GetSite(), Role: principal.RoleStore, Name: group.GetStore()}}
}

// ToSubject encodes principal for an authorization request.
func ToSubject(principal principal.Principal) *pb.Subject {
	return &pb.Subject{
		Site: principal.Site, Role: string(principal.Role), Name: principal.Name,
		Generation: principal.Generation, HistoryId: principal.History.Encode(),
	}
}
