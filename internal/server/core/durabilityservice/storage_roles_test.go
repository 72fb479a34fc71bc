package durabilityservice

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

func TestArchiveAndQuotaCallsRefuseOtherRoles(t *testing.T) {
	f := newFixture(t)
	permittedRoles := map[string]string{
		"HoldArchive": "user", "CheckArchive": "user", "BackUpArchive": "user", "ConfirmArchive": "user", "CheckArchivedPaths": "agent",
		"ListArchivedNodes": "agent", "GetUsage": "user admin", "SetQuota": "admin",
	}
	for _, role := range []principal.Role{
		principal.RoleUser, principal.RoleAdmin, principal.RoleAgent, principal.RoleCore, principal.RoleGateway, principal.RoleStore,
	} {
		core := f.Federation.NewProfile(principal.Principal{Site: "site01", Role: role, Name: "alice-agent"}).Core
		for _, service := range []grpc.ServiceDesc{pb.Archives_ServiceDesc, pb.Quotas_ServiceDesc} {
			var methods []string
			for _, method := range service.Methods {
				methods = append(methods, method.MethodName)
			}
			for _, stream := range service.Streams {
				methods = append(methods, stream.StreamName)
			}
			for _, method := range methods {
				require.Contains(t, permittedRoles, method)
				if !strings.Contains(permittedRoles[method], string(role)) {
					err := core.Invoke(f.GetContext(), "/"+service.ServiceName+"/"+method, &pb.Empty{}, &pb.Empty{})
					require.Equal(t, errcode.Denied, errcode.Get(err), "%s as %s: %v", method, role, err)
				}
			}
		}
	}
}
