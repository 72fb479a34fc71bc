package identity

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

var alice = principal.Principal{Site: "north", Role: principal.RoleUser, Name: "alice"}

func newSite(t testing.TB, name string) (*Authority, *pb.Site) {
	authority, err := NewAuthority(name)
	require.NoError(t, err)
	return authority, &pb.Site{Name: name, CaCertificate: authority.GetCertificate().Raw}
}

func issueCredentials(t testing.TB, authority *Authority, principal principal.Principal) *Credentials {
	credentials, err := authority.IssueCredentials(principal, CertificateLifetime)
	require.NoError(t, err)
	return credentials
}

func TestAuthoritySpeaksOnlyForItsSite(t *testing.T) {
	north, northSite := newSite(t, "north")
	south, southSite := newSite(t, "south")
	trust := NewTrust(&pb.SiteRegistry{Sites: []*pb.Site{northSite, southSite}})
	require.NoError(t, trust.Verify(t.Context(), issueCredentials(t, north, alice).GetCertificate()))

	_, err := south.IssueCredentials(alice, time.Hour)
	require.Equal(t, errcode.Denied, errcode.Get(err))
	south.site = "north" // An authority that skips its own check.
	misissued := issueCredentials(t, south, alice).GetCertificate()
	require.Equal(t, errcode.Denied, errcode.Get(trust.Verify(t.Context(), misissued)))
	require.Error(t, misissued.VerifyIssuer(south.GetCertificate()))

	_, err = ParseCertificate(northSite.CaCertificate)
	require.Error(t, err, "an authority is not a principal")
	_, err = ParseAuthorityCertificate("south", northSite.CaCertificate)
	require.Error(t, err)
}

func TestValidityAllowsClockSkew(t *testing.T) {
	authority, _ := newSite(t, "north")
	credentials, err := authority.IssueCredentials(alice, time.Minute)
	require.NoError(t, err)
	for _, skew := range []time.Duration{-30 * time.Minute, 30 * time.Minute} {
		require.NoError(t, credentials.GetCertificate().VerifyTime(time.Now().Add(skew)))
		require.Error(t, credentials.GetCertificate().VerifyTime(time.Now().Add(4*skew)))
	}
	certificate := issueCredentials(t, authority, alice).GetCertificate()
	require.False(t, certificate.IsRenewalDue(time.Now()))
	require.True(t, certificate.IsRenewalDue(time.Now().Add(CertificateLifetime/2)))
}

func TestKeysSurviveRestart(t *testing.T) {
	state := statedir.New(t.TempDir())
	authority, _ := newSite(t, "north")
	require.NoError(t, authority.Save(state))
	loadedAuthority, err := LoadAuthority(state, "north")
	require.NoError(t, err)
	expected := issueCredentials(t, loadedAuthority, alice)
	require.NoError(t, expected.Save(state))
	actual, err := LoadCredentials(state)
	require.NoError(t, err)
	require.NoError(t, actual.GetCertificate().VerifyIssuer(authority.GetCertificate()))
	require.Equal(t, expected.Sign([]byte("message")), actual.Sign([]byte("message")))

	require.ErrorContains(t, actual.SetCertificate(issueCredentials(t, authority, alice).GetCertificate().Raw), "another key")
	renamed, err := authority.Issue(principal.Principal{Site: "north", Role: principal.RoleAdmin, Name: "alice"}, actual.GetPublicKey(), time.Hour)
	require.NoError(t, err)
	require.ErrorContains(t, actual.SetCertificate(renamed), "expected user alice@north")
}

func TestTrustAcceptsOnlyNewerRegistries(t *testing.T) {
	state := statedir.New(t.TempDir())
	require.NoError(t, SaveRegistry(state, &pb.SiteRegistry{FederationId: "a", Version: 5}))
	trust, err := LoadTrust(state)
	require.NoError(t, err)
	changed := trust.GetChangeSignal()
	trust.Update(&pb.SiteRegistry{FederationId: "a", Version: 4})
	trust.Update(&pb.SiteRegistry{FederationId: "b", Version: 9})
	require.EqualValues(t, 5, trust.GetRegistry().Version)

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = trust.WaitForSite(cancelled, "north")
	require.Equal(t, errcode.Unavailable, errcode.Get(err))

	trust.Update(&pb.SiteRegistry{FederationId: "a", Version: 6, Sites: []*pb.Site{{Name: "north"}}})
	<-changed
	reloaded, err := LoadTrust(state)
	require.NoError(t, err)
	require.NotNil(t, reloaded.GetSite("north"))
}

func TestNames(t *testing.T) {
	for _, address := range []string{"a@b", "j.doe_2@site-01", strings.Repeat("a", principal.MaxNameSize) + "@b"} {
		name, site, err := principal.ParseAddress(address)
		require.NoError(t, err)
		require.Equal(t, address, principal.Principal{Site: site, Name: name}.GetAddress())
	}
	for _, address := range []string{"", "a", "@b", "a@", "a@b@c", "A@b", "-a@b", "../a@b", "a\n@b", "é@b", strings.Repeat("a", principal.MaxNameSize+1) + "@b"} {
		_, _, err := principal.ParseAddress(address)
		require.Equal(t, errcode.Invalid, errcode.Get(err), "%q", address)
	}
}

func FuzzParseCertificate(f *testing.F) {
	authority, site := newSite(f, "north")
	f.Add(site.CaCertificate)
	f.Add(issueCredentials(f, authority, alice).GetCertificate().Raw)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if certificate, err := ParseCertificate(encoded); err == nil && certificate.VerifyIssuer(authority.GetCertificate()) == nil {
			require.Equal(t, alice, certificate.Principal)
		}
	})
}

func TestWrongClockIssuesNothingAndVerifiesByTheVotersTime(t *testing.T) {
	north, northSite := newSite(t, "north")
	trust := NewTrust(&pb.SiteRegistry{Sites: []*pb.Site{northSite}})
	north.SetClock(&trust.Clock)
	certificate := issueCredentials(t, north, alice).GetCertificate()
	for _, offset := range []time.Duration{2 * CertificateLifetime, -2 * CertificateLifetime} {
		trust.Clock.SetVoterTime(time.Now().Add(offset).UnixNano())
		_, err := north.IssueCredentials(alice, time.Hour)
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		require.ErrorContains(t, trust.Verify(t.Context(), certificate), "is valid from")
		require.True(t, certificate.IsRenewalDue(trust.Clock.GetTime()))
	}
	trust.Clock.SetVoterTime(time.Now().Add(10 * time.Minute).UnixNano())
	require.NoError(t, trust.Verify(t.Context(), issueCredentials(t, north, alice).GetCertificate()))
}

func TestCandidateAfterAnInterruptedRemovalIsTheNewest(t *testing.T) {
	directory := t.TempDir()
	state, interrupted := statedir.New(directory), statedir.New(directory)
	saveCandidate := func() *Authority {
		authority, _ := newSite(t, "north")
		require.NoError(t, authority.SaveAsNext(state))
		return authority
	}
	saveCandidate()
	saveCandidate()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupted.CheckDirectories = func() error { // Only the first operation succeeds.
		defer cancel()
		return ctx.Err()
	}
	require.ErrorIs(t, RemoveNextAuthorities(interrupted, 2), context.Canceled)
	expected := saveCandidate()
	candidates, err := ListNextAuthorities(state, "north")
	require.NoError(t, err)
	require.Equal(t, expected.GetSeed(), candidates[len(candidates)-1].GetSeed())
}
