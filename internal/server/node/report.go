package node

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// ServeReports, called by a role's constructor, lets the console read the node's traffic,
// and cores its warnings.
// getStaleness is nil for a node without a replica.
func (r *Runtime) ServeReports(getStaleness func() time.Duration) {
	pb.RegisterNodeReporterServer(r.Server, reporter{runtime: r, getStaleness: getStaleness})
	pb.RegisterDirectoryWitnessServer(r.Server, directoryWitness{runtime: r})
}

type directoryWitness struct {
	pb.UnimplementedDirectoryWitnessServer
	runtime *Runtime
}

func (w directoryWitness) GetCachedDirectory(ctx context.Context, _ *pb.Empty) (*pb.SiteRegistry, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return w.runtime.Trust.GetRegistry(), nil
}

type reporter struct {
	pb.UnimplementedNodeReporterServer
	runtime      *Runtime
	getStaleness func() time.Duration
}

func (r reporter) GetNodeReport(ctx context.Context, _ *pb.Empty) (*pb.NodeReport, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleAdmin, principal.RoleCore); err != nil {
		return nil, err
	}
	inbound, outbound := &r.runtime.Server.Traffic, &r.runtime.Dialer.Traffic
	report := &pb.NodeReport{
		SentBytes:     inbound.SentBytes.Load() + outbound.SentBytes.Load(),
		ReceivedBytes: inbound.ReceivedBytes.Load() + outbound.ReceivedBytes.Load(),
		Warnings:      r.runtime.ListWarnings(),

		RegistryVersion:  r.runtime.Trust.GetRegistry().GetVersion(),
		AbandonedIndex:   r.runtime.Trust.GetAbandonedIndex(),
		CommittedTerms:   r.runtime.getCommandTerms(),
		CommittedIndexes: r.runtime.getCommandIndexes(),
	}
	if r.getStaleness != nil {
		report.StalenessNs = int64(r.getStaleness())
	}
	if r.runtime.GetMaintenanceTimes != nil {
		report.Maintenance = r.runtime.GetMaintenanceTimes()
	}
	return report, nil
}
