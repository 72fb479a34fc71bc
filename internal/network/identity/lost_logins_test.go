package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

func TestRestoreOfVersion3EndsTheProfilesThatWereIssuedAfterItsState(t *testing.T) {
	authority, err := NewAuthority("north")
	require.NoError(t, err)
	stateTime := time.Now().Truncate(time.Second).Add(time.Second / 2)
	ancestor := &pb.AncestorHistory{
		RestoredIndex: 50, LostLoginsStartNs: stateTime.UnixNano(), LostLoginsEndNs: stateTime.Add(time.Hour).UnixNano(),
	}
	trust := NewTrust(&pb.SiteRegistry{
		Version: 1 << 40, History: &pb.History{Id: []byte{1}, FirstIndex: 1 << 40, Ancestors: []*pb.AncestorHistory{ancestor}},
	})
	key := NewKey().Public().(ed25519.PublicKey)
	verifyCertificate := func(role principal.Role, issueDelay, lifetime time.Duration) errcode.Code {
		subject := principal.Principal{Site: "north", Role: role, Name: "ada", Generation: 10}
		encoded, err := authority.IssueAt(subject, key, stateTime.Add(issueDelay), lifetime)
		require.NoError(t, err)
		certificate, err := ParseCertificate(encoded)
		require.NoError(t, err)
		return errcode.Get(trust.VerifyCertificateNotRevoked(certificate))
	}
	for issueDelay, expected := range map[time.Duration]errcode.Code{
		-time.Second: errcode.OK, time.Millisecond: errcode.Denied, time.Minute: errcode.Denied, time.Hour + time.Millisecond: errcode.OK,
	} {
		require.Equal(t, expected, verifyCertificate(principal.RoleUser, issueDelay, CertificateLifetime), issueDelay)
	}
	require.Equal(t, errcode.OK, verifyCertificate(principal.RoleAgent, time.Minute, CertificateLifetime))
	require.Equal(t, errcode.OK, verifyCertificate(principal.RoleUser, time.Minute, time.Hour), "a gateway acts for the user")
	digest := sha256.Sum256(principal.EncodeLoginProof("", "ada@north", key))
	ancestor.RestoredLoginDigests = [][]byte{digest[:]}
	require.Equal(t, errcode.OK, verifyCertificate(principal.RoleUser, time.Minute, CertificateLifetime), "the state has the login")
}
