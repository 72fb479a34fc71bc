package catalog

import (
	"fmt"
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

const (
	origin    = pb.ReadPurpose_READ_PURPOSE_ORIGIN
	fragments = pb.ReadPurpose_READ_PURPOSE_FRAGMENTS
	keys      = pb.ReadPurpose_READ_PURPOSE_KEYS
)

// getFileCode returns the error code of one file, whether the call or only the file is refused.
func (f *fixture) getFileCode(subject principal.Principal, name string, purpose pb.ReadPurpose, file *pb.FileVersion, stripeID uint64) errcode.Code {
	var stripeIDs []uint64
	if purpose == fragments {
		stripeIDs = []uint64{stripeID}
	}
	response, err := f.authorizeRead(subject, name, purpose, []*pb.FileVersion{file}, stripeIDs...)
	if err == nil {
		err = errcode.FromFailure(response.RefusedFiles[0])
	}
	require.Equal(f.t, purpose == keys && err == nil, len(response.GetPermittedFiles()) == 1)
	require.Equal(f.t, purpose == fragments && err == nil, len(response.GetStripes()) == 1)
	return errcode.Get(err)
}

func (f *fixture) getPackSeeds(subject principal.Principal, name string, stripeIDs ...uint64) (permitted []uint64) {
	response, err := f.authorizeRead(subject, name, keys, nil, stripeIDs...)
	require.NoError(f.t, err)
	for _, stripe := range response.Stripes {
		require.NotEmpty(f.t, stripe.PackCapsule)
		permitted = append(permitted, stripe.Id)
	}
	return permitted
}

func TestGrantOpensOnlyThePinnedVersionUntilRevoked(t *testing.T) {
	f := newFixture(t)
	id, otherID := f.registerCollection("data"), f.registerCollection("other")
	// The neighbor and the other collection's file have the same hash as the shared one.
	shared, neighbor, other, changed := newFile(id, "a", 1), newFile(id, "b", 1), newFile(otherID, "a", 1), newFile(id, "a", 2)
	f.publishFiles(shared, neighbor)
	f.publishFiles(other)
	stripeID, otherStripeID := f.saveFiles(shared, neighbor), f.saveFiles(other)
	f.shareFiles("study", "data/a")
	f.publishFiles(changed)
	changedStripeID := f.saveFiles(changed)

	for _, purpose := range []pb.ReadPurpose{origin, fragments, keys} {
		require.Equal(t, errcode.OK, f.getFileCode(bob, "study", purpose, shared, stripeID))
		require.Equal(t, errcode.Denied, f.getFileCode(bob, "study", purpose, neighbor, stripeID))
		require.Equal(t, errcode.Denied, f.getFileCode(bob, "study", purpose, other, otherStripeID))
		require.Equal(t, errcode.Corrupt, f.getFileCode(bob, "study", purpose, changed, changedStripeID))
		require.Equal(t, errcode.NotFound, f.getFileCode(bob, "data", purpose, shared, stripeID))
		require.Equal(t, errcode.OK, f.getFileCode(aliceAgent, "data", purpose, changed, changedStripeID))
		require.Equal(t, errcode.Denied, f.getFileCode(alice, "data", purpose, other, otherStripeID))
		require.Equal(t, errcode.Denied, f.getFileCode(newPrincipal(principal.RoleAdmin, "alice"), "data", purpose, shared, stripeID))
	}
	require.Equal(t, errcode.Conflict, f.getFileCode(bob, "study", fragments, shared, changedStripeID))
	require.Equal(t, errcode.Corrupt, f.getFileCode(alice, "data", origin, shared, 0))
	require.Equal(t, errcode.OK, f.getFileCode(alice, "data", fragments, shared, stripeID))
	_, err := f.connectClients(carolAgent).Authorize(f.ctx, &pb.AuthorizeRequest{Subject: transport.ToSubject(bob), Name: "study", Files: []*pb.FileVersion{shared}})
	requireCode(t, errcode.NotFound, err)

	_, err = f.connectClients(alice).RevokeGrant(f.ctx, f.newProjectRequest("study"))
	require.NoError(t, err)
	for _, purpose := range []pb.ReadPurpose{origin, fragments, keys} {
		require.Equal(t, errcode.NotFound, f.getFileCode(bob, "study", purpose, shared, stripeID))
	}
	// The fixture's cached directory does not change, so only the access state refuses these.
	f.members.RevokeCredentials(alice.Site, alice.Name)
	require.Equal(t, errcode.Denied, f.getFileCode(alice, "data", fragments, shared, stripeID))
	_, err = f.connectClients(alice).CreateProject(f.ctx, &pb.ProjectRequest{Project: "other"})
	requireCode(t, errcode.Denied, err)
	newAgent := aliceAgent
	newAgent.Generation = math.MaxUint64
	require.Equal(t, errcode.Denied, f.getFileCode(aliceAgent, "data", keys, changed, 0))
	require.Equal(t, errcode.OK, f.getFileCode(newAgent, "data", keys, changed, 0))
	f.members.DisableUser(alice.Site, alice.Name)
	require.Equal(t, errcode.Denied, f.getFileCode(newAgent, "data", keys, changed, 0))
}

func TestPackSeedNeedsEveryRecord(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	files := []*pb.FileVersion{newFile(id, "d/a", 1), newFile(id, "d/b", 2), newFile(id, "d/c", 3), newFile(id, "e", 4)}
	f.publishFiles(files...)
	wholeID := f.saveFiles(files[1], files[0])

	const sessionID = 77
	items, payloadSize := durabilitytest.NewItems(files[2:]...)
	items[1].Abandoned = true
	partial, err := f.stripes.ReserveStripe(sessionID, id, payloadSize)
	require.NoError(t, err)
	require.Empty(t, f.getPackSeeds(alice, "data", partial.Id))
	_, err = f.stripes.Execute(durabilitytest.NewCommitCommand(partial, items))
	require.NoError(t, err)
	all := []uint64{wholeID, partial.Id, partial.Id + 1000}

	require.Equal(t, all[:2], f.getPackSeeds(aliceAgent, "data", all...))
	f.shareFiles("study", "data/d")
	require.Equal(t, all[:1], f.getPackSeeds(bob, "study", all...))
	f.shareFiles("study", "data/e")
	require.Equal(t, all[:2], f.getPackSeeds(bob, "study", all...))
	_, err = f.connectClients(alice).RemoveItems(f.ctx, f.newProjectRequest("study", "data/d/a"))
	require.NoError(t, err)
	require.Equal(t, all[1:2], f.getPackSeeds(bob, "study", all...))
	f.publishFiles(newFile(id, "e", 5))
	f.shareFiles("study", "data/e")
	require.Empty(t, f.getPackSeeds(bob, "study", all...))
}

func TestAgentReadsOnlyTheCollectionsThatItServes(t *testing.T) {
	f := newFixture(t)
	file := newFile(f.registerCollection("data"), "a", 1)
	f.publishFiles(file)
	stripeID := f.saveFiles(file)
	f.shareFiles("study", "data/a")
	f.members.AddPublisher(alice.Site, "second-agent", alice.Name)
	f.members.AddPublisher(bob.Site, "reader-agent", bob.Name)

	require.Equal(t, []uint64{stripeID}, f.getPackSeeds(aliceAgent, "data", stripeID))
	for agentName, name := range map[string]string{"second-agent": "data", "reader-agent": "study"} {
		agent := newPrincipal(principal.RoleAgent, agentName)
		require.Empty(t, f.getPackSeeds(agent, name, stripeID))
		for _, purpose := range []pb.ReadPurpose{origin, fragments, keys} {
			require.Equal(t, errcode.Denied, f.getFileCode(agent, name, purpose, file, stripeID), "%s, %v", agentName,
				purpose)
		}
	}
}

func (f *fixture) readAudit(user principal.Principal, name string) (lines []string, err error) {
	pages, err := f.connectClients(user).ReadAudit(f.ctx, &pb.ReadAuditRequest{Name: name})
	require.NoError(f.t, err)
	err = receivePages(pages, func(page *pb.AuditPage) error {
		for _, record := range page.Records {
			lines = append(lines, fmt.Sprintf("%s %s %s%s", record.User, record.Action, record.Paths, record.TargetUser))
		}
		lines = append(lines, page.UnreachableSites...)
		return nil
	})
	return lines, err
}

func TestReadsAreAuditedOrRefused(t *testing.T) {
	f := newFixture(t)
	id, otherID := f.registerCollection("data"), f.registerCollection("other")
	files := []*pb.FileVersion{newFile(id, "a", 1), newFile(id, "secret", 1), newFile(otherID, "a", 1)}
	f.publishFiles(files[:2]...)
	f.publishFiles(files[2])
	f.shareFiles("study", "data/a", "other")
	_, err := f.resolveFetch(bob, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	_, err = f.authorizeRead(bob, "study", origin, files)
	require.NoError(t, err)

	_, err = f.readAudit(bob, "study")
	requireCode(t, errcode.Denied, err)
	lines, err := f.readAudit(alice, "study")
	require.NoError(t, err)
	require.Equal(t, []string{
		"alice@site01 create []", "alice@site01 grant []bob@site01", "alice@site01 add [data/a other]",
		"bob@site01 fetch [data other]", "bob@site01 read-origin [data/a other/a]", "site02",
	}, lines)
	lines, err = f.readAudit(alice, "data")
	require.NoError(t, err)
	require.Equal(t, []string{
		"alice@site01 publish []", "alice@site01 create []", "alice@site01 grant []bob@site01", "alice@site01 add [data/a]",
		"bob@site01 fetch [data]", "bob@site01 read-origin [data/a]", "site02",
	}, lines)

	for _, directory := range f.server.runtime.Config.StateDirectories {
		// The server recreates a missing directory within a second, so a file takes its name.
		require.NoError(t, os.Rename(directory, directory+"-removed"))
		require.NoError(t, os.WriteFile(directory, nil, 0o600))
		require.NoError(t, os.RemoveAll(directory+"-removed"))
	}
	_, err = f.authorizeRead(bob, "study", origin, files)
	requireCode(t, errcode.Unavailable, err)
}
