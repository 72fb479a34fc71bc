// Package descriptions changes, shows and searches the descriptions of projects.
//
// Each read is linearizable, because unlisting a project ends access like a revocation. A user sees a project if they
// have a role on it or it is listed. After a restore only its owner does, until the confirmation.
package descriptions

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// maxRequestSize, in bytes, keeps a description that the state machine would refuse out of the log.
const maxRequestSize = 64 << 10

// Service implements pb.DescriptionsServer.
type Service struct {
	pb.UnimplementedDescriptionsServer
	core  *view.Core
	texts textCache
}

func NewService(core *view.Core) *Service { return &Service{core: core} }

func (s *Service) DescribeProject(ctx context.Context, message *pb.DescribeProjectRequest) (*pb.DescribedProject, error) {
	if size := proto.Size(message); size > maxRequestSize {
		return nil, errcode.New(errcode.Invalid, "the description has %d bytes, which exceeds the maximum", size)
	}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_DescribeProject{DescribeProject: message.Change}}
	result, position, err := s.core.ProposeAsUser(ctx, message, message.Project, command)
	if err != nil {
		return nil, err
	}
	return &pb.DescribedProject{
		Name: result.Project.Name, Owner: result.Project.Owner, Description: result.Description, IsReadable: true, Position: position,
	}, nil
}

func (s *Service) GetDescription(ctx context.Context, message *pb.GetDescriptionRequest) (*pb.DescribedProject, error) {
	user, state, err := s.core.OpenUserView(ctx)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	registry, err := membership.GetRegistry(state)
	if err := cmp.Or(err, names.ValidateName(message.Project)); err != nil {
		return nil, err
	}
	access, err := sharing.FindAccess(state, user, message.Project)
	if access == nil || err != nil {
		return nil, cmp.Or(err, sharing.NewHiddenNameError(user, message.Project))
	}
	if access.Project == nil && access.Role != sharing.RoleNone {
		return nil, access.RequireProject(sharing.RoleNone)
	}
	described, err := describeProject(state, registry.History, access)
	if described == nil {
		return nil, cmp.Or(err, sharing.NewHiddenNameError(user, message.Project))
	}
	described.Tags, err = sharing.ListTags(state, access.GetID())
	return described, err
}

// describeProject returns nil unless the user of access may see the description.
func describeProject(state kv.Reader, history *pb.History, access *sharing.Access) (*pb.DescribedProject, error) {
	description, err := sharing.GetDescription(state, access.GetID())
	isSuspended, suspensionErr := sharing.IsSuspended(state, history, access.GetID())
	isReadable := access.Role != sharing.RoleNone
	if err := cmp.Or(err, suspensionErr); err != nil || !isReadable && !description.Listed || isSuspended && access.Role != sharing.RoleOwner {
		return nil, err
	}
	return &pb.DescribedProject{Name: access.Name, Owner: access.GetOwner(), Description: description, IsReadable: isReadable}, nil
}
