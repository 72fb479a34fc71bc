package catalogtest

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

const (
	Origin    = pb.ReadPurpose_READ_PURPOSE_ORIGIN
	Fragments = pb.ReadPurpose_READ_PURPOSE_FRAGMENTS
	Keys      = pb.ReadPurpose_READ_PURPOSE_KEYS
)

// GetFileCode returns the error code of one file, whether the call or only the file is refused.
func (f *Fixture) GetFileCode(subject principal.Principal, name string, purpose pb.ReadPurpose, file *pb.FileVersion, stripeID uint64) errcode.Code {
	var stripeIDs []uint64
	if purpose == Fragments {
		stripeIDs = []uint64{stripeID}
	}
	response, err := f.AuthorizeRead(subject, name, purpose, []*pb.FileVersion{file}, stripeIDs...)
	if err == nil {
		err = errcode.FromFailure(response.RefusedFiles[0])
	}
	require.Equal(f.T, purpose == Keys && err == nil, len(response.GetPermittedFiles()) == 1)
	require.Equal(f.T, purpose == Fragments && err == nil, len(response.GetStripes()) == 1)
	return errcode.Get(err)
}

func (f *Fixture) GetPackSeeds(subject principal.Principal, name string, stripeIDs ...uint64) (permitted []uint64) {
	response, err := f.AuthorizeRead(subject, name, Keys, nil, stripeIDs...)
	require.NoError(f.T, err)
	for _, stripe := range response.Stripes {
		require.NotEmpty(f.T, stripe.PackCapsule)
		permitted = append(permitted, stripe.Id)
	}
	return permitted
}

func (f *Fixture) ReadAudit(user principal.Principal, name string) (lines []string, err error) {
	pages, err := f.ConnectClients(user).ReadAudit(f.Ctx, &pb.ReadAuditRequest{Name: name})
	require.NoError(f.T, err)
	err = view.ReceivePages(pages, func(page *pb.AuditPage) error {
		for _, record := range page.Records {
			lines = append(lines, fmt.Sprintf("%s %s %s%s", record.User, record.Action, record.Paths, record.TargetUser))
		}
		lines = append(lines, page.UnreachableSites...)
		return nil
	})
	return lines, err
}

func (f *Fixture) LocateRanges(
	subject principal.Principal, name string, file *pb.FileVersion, originStripeIDs ...uint64,
) (*pb.LocateRangesResponse, error) {
	request := &pb.LocateRangesRequest{Name: name, File: file, OriginStripeIds: originStripeIDs}
	response, err := f.ConnectClients(subject).LocateRanges(f.Ctx, request)
	return response, errcode.FromRPC(err)
}
