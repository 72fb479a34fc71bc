package membership

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

// AdminName is the name of a site's administrator. No user may have it.
const AdminName = "admin"

// GetUser returns the user NAME@SITE, who may be disabled, or errcode.NotFound.
func GetUser(reader kv.Reader, address string) (*pb.User, error) {
	name, site, _ := strings.Cut(address, "@")
	user := &pb.User{}
	found, err := kv.GetMessage(reader, getMemberKey(userPrefix, site, name), user)
	if err == nil && !found {
		err = errcode.New(errcode.NotFound, "user %.160q does not exist", address)
	}
	if err != nil {
		return nil, err
	}
	return user, nil
}

// ScanUsers visits the users of site in order of name.
func ScanUsers(reader kv.Reader, site string, visit func(*pb.User) error) error {
	return kv.ScanPrefix(reader, getMemberKey(userPrefix, site, ""), func(_, value []byte) error {
		user := &pb.User{}
		if err := proto.Unmarshal(value, user); err != nil {
			return err
		}
		return visit(user)
	})
}

// GetUserToken returns the last enrolment token of a user, or nil if there is none.
func GetUserToken(reader kv.Reader, site, name string) (*pb.TokenRecord, error) {
	token := &pb.TokenRecord{}
	if found, err := kv.GetMessage(reader, getMemberKey(userTokenPrefix, site, name), token); !found {
		return nil, err
	}
	return token, nil
}

// GetPublisher returns the agent of site with name, or errcode.NotFound.
func GetPublisher(reader kv.Reader, site, name string) (*pb.Publisher, error) {
	publisher := &pb.Publisher{}
	found, err := kv.GetMessage(reader, getMemberKey(publisherPrefix, site, name), publisher)
	if err == nil && !found {
		err = errcode.New(errcode.NotFound, "agent %.160q is not enrolled", name+"@"+site)
	}
	if err != nil {
		return nil, err
	}
	return publisher, nil
}

// ListPublishers returns the agents of site in order of name.
func ListPublishers(reader kv.Reader, site string) (publishers []*pb.Publisher, _ error) {
	err := kv.ScanPrefix(reader, getMemberKey(publisherPrefix, site, ""), func(_, value []byte) error {
		publishers = append(publishers, &pb.Publisher{})
		return proto.Unmarshal(value, publishers[len(publishers)-1])
	})
	return publishers, err
}

// VerifyEnabled returns errcode.Denied for a disabled user.
func VerifyEnabled(user *pb.User) error {
	if user.GetDisabled() {
		return errcode.New(errcode.Denied, "user %s is disabled", user.GetAddress())
	}
	return nil
}

// getEnabledUser returns a user of the actor's site.
func (t *transaction) getEnabledUser(name string) (*pb.User, error) {
	user, err := GetUser(t, name+"@"+t.actorSite)
	if err == nil {
		err = VerifyEnabled(user)
	}
	return user, err
}

func (t *transaction) saveUser(name string, user *pb.User) (*pb.User, error) {
	// A restore may have lost an earlier user with this name, whose credentials would act for the new one.
	if user.Version == 0 && t.entry.Version >= version.V4 && raftgroup.IsLaterHistory(t.entry.Index, 0) {
		t.addRevocation(principal.RoleUser, name)
		if _, err := t.saveRegistry(); err != nil {
			return nil, err
		}
	}
	if user.Version == 0 {
		if err := saveLastChange(t, t.entry, t.actorSite, kindCreation, name); err != nil {
			return nil, err
		}
	}
	user.Version = t.entry.Index
	return user, kv.SetMessage(t, getMemberKey(userPrefix, t.actorSite, name), user)
}

// setGeneration makes the index of a login the generation of its credentials, so that a restore which loses the login
// ends them. It changes only the command's result.
func (t *transaction) setGeneration(user *pb.User, err error) (*pb.User, error) {
	if err == nil && t.entry.Version >= version.V4 {
		user.Version = t.entry.Index
	}
	return user, err
}

func validateUserName(name string) error {
	if name == AdminName {
		return errcode.New(errcode.Invalid, "user name %q is reserved for the site's administrator", AdminName)
	}
	return principal.ValidateName("user", name)
}

func (t *transaction) addUser(request *pb.AddUserRequest) (*pb.User, error) {
	if err := validateUserName(request.Name); err != nil {
		return nil, err
	}
	token, err := t.newTokenRecord(request.TokenPublicKey, request.LifetimeNs)
	if err != nil {
		return nil, err
	}
	user, err := t.getEnabledUser(request.Name)
	isNew := errcode.Get(err) == errcode.NotFound
	if isNew {
		user = &pb.User{Address: request.Name + "@" + t.actorSite, MayBindAccount: t.entry.Version >= version.V2}
		user, err = t.saveUser(request.Name, user)
	}
	if err != nil {
		return nil, err
	}
	// A repeated request must not make a used token valid again.
	if previous, err := GetUserToken(t, t.actorSite, request.Name); err != nil || bytes.Equal(previous.GetPublicKey(), token.PublicKey) {
		return user, err
	}
	if request.RequiresNewUser && !isNew {
		return nil, NewUserExistsError(user)
	}
	if request.AllowsSignIn {
		if user, err = t.unbindAccount(request.Name, user); err != nil {
			return nil, err
		}
	}
	return user, kv.SetMessage(t, getMemberKey(userTokenPrefix, t.actorSite, request.Name), token)
}

// NewUserExistsError refuses a new user with the name of user.
func NewUserExistsError(user *pb.User) error {
	return errcode.New(errcode.Conflict, "user %s exists; choose another name for another person, "+
		"or use --existing for a token to that user's data and grants", user.Address)
}

// unbindAccount lets the next sign-in bind user. Nothing that an earlier account obtained stays valid.
func (t *transaction) unbindAccount(name string, user *pb.User) (*pb.User, error) {
	if len(user.AccountDigest) > 0 {
		if _, err := t.revokeCredentials(name); err != nil {
			return nil, err
		}
	}
	user.AccountDigest, user.MayBindAccount = nil, true
	return t.saveUser(name, user)
}

func (t *transaction) setUserDisabled(request *pb.SetUserDisabledRequest) (*pb.User, error) {
	if err := principal.ValidateName("user", request.Name); err != nil {
		return nil, err
	}
	user, err := GetUser(t, request.Name+"@"+t.actorSite)
	if err != nil {
		return nil, err
	}
	if !request.Disabled && user.Disabled && request.ExpectedVersion != user.Version {
		return nil, errcode.New(errcode.Conflict, "user %s was disabled again after this request was made", user.Address)
	}
	if err := t.recordDisabledUser(request.Name, request.Disabled); err != nil {
		return nil, err
	}
	if err := saveLastChange(t, t.entry, t.actorSite, kindDisabling, request.Name); err != nil {
		return nil, err
	}
	if user.Disabled = request.Disabled; user.Disabled {
		user.MayBindAccount = false
		if t.entry.Version < version.V2 {
			user.AccountDigest = nil
		}
		if err := t.Delete(getMemberKey(userTokenPrefix, t.actorSite, request.Name)); err != nil {
			return nil, err
		}
	}
	return t.saveUser(request.Name, user)
}

func (t *transaction) redeemToken(request *pb.RedeemTokenRequest) (*pb.User, error) {
	token, err := GetUserToken(t, t.actorSite, request.Name)
	if err != nil {
		return nil, err
	}
	message := principal.EncodeLoginProof(t.registry.FederationId, request.Name+"@"+t.actorSite, request.PublicKey)
	if err := t.useToken(token, message, request.TokenSignature); err != nil {
		return nil, err
	}
	user, err := t.getEnabledUser(request.Name)
	if err == nil && user.MayBindAccount {
		user.MayBindAccount = false // The name now has a holder.
		user, err = t.saveUser(request.Name, user)
	}
	if err != nil {
		return nil, err
	}
	return user, kv.SetMessage(t, getMemberKey(userTokenPrefix, t.actorSite, request.Name), token)
}

// signInUser binds a user to the provider's account at the first sign-in, so that an account that
// later takes over the name does not take over the user's data.
func (t *transaction) signInUser(request *pb.SignInUserRequest) (*pb.User, error) {
	if err := validateUserName(request.Name); err != nil {
		return nil, err
	}
	if len(request.AccountDigest) != sha256.Size {
		return nil, errcode.New(errcode.Invalid, "account digest has %d bytes, expected %d", len(request.AccountDigest), sha256.Size)
	}
	user, err := t.getEnabledUser(request.Name)
	if err == nil && request.ReplacedSession != nil {
		if !bytes.Equal(user.AccountDigest, request.AccountDigest) || !bytes.Equal(user.SealedSession, request.ReplacedSession) {
			return user, nil // A later sign-in, renewal or unbinding stands.
		}
		return t.saveSession(request, user)
	}
	if errcode.Get(err) == errcode.NotFound {
		if !request.Create {
			return nil, errcode.New(errcode.Denied, "%w; ask the site's administrator to run 'fedstore user add %s'", err, request.Name)
		}
		user, err = &pb.User{Address: request.Name + "@" + t.actorSite, MayBindAccount: true}, nil
	}
	switch {
	case err != nil:
		return nil, err
	case len(user.AccountDigest) == 0 && !user.MayBindAccount && t.entry.Version >= version.V2:
		return nil, errcode.New(errcode.Denied, "user %s exists without an account at the identity provider; if it is yours, "+
			"ask the site's administrator to run 'fedstore user add %s --allow-sign-in'", user.Address, request.Name)
	case len(user.AccountDigest) == 0:
		user.AccountDigest, user.MayBindAccount = request.AccountDigest, false
		if _, err := t.saveUser(request.Name, user); err != nil {
			return nil, err
		}
	case !bytes.Equal(user.AccountDigest, request.AccountDigest):
		return nil, errcode.New(errcode.Denied, "user %s belongs to another account at the identity provider; "+
			"the site's administrator can unbind it with 'fedstore user add %s --allow-sign-in'", user.Address, request.Name)
	}
	return t.saveSession(request, user)
}

// saveSession stores the session of request, which has one only from version.V3 on. It keeps user.Version.
func (t *transaction) saveSession(request *pb.SignInUserRequest, user *pb.User) (*pb.User, error) {
	if len(request.SealedSession) == 0 {
		return user, nil
	}
	user.SealedSession, user.SessionTimeNs = request.SealedSession, t.entry.TimeNanos
	return user, kv.SetMessage(t, getMemberKey(userPrefix, t.actorSite, request.Name), user)
}

// registerPublisher assigns shards in rotation. An owner may enrol the same name again, which
// keeps the publisher's ID and collections.
func (t *transaction) registerPublisher(request *pb.RegisterPublisherRequest) (*pb.Publisher, error) {
	if err := principal.ValidateName("agent", request.Name); err != nil {
		return nil, err
	}
	owner, err := t.getEnabledUser(request.OwnerName)
	if err == nil {
		err = VerifyNotRevoked(t, principal.Principal{Site: t.actorSite, Role: principal.RoleUser, Name: request.OwnerName, Generation: request.OwnerGeneration})
	}
	if err != nil {
		return nil, err
	}
	publisher, err := GetPublisher(t, t.actorSite, request.Name)
	if err == nil && publisher.Owner != owner.Address {
		return nil, errcode.New(errcode.Conflict, "agent name %q belongs to another user of %s; choose another with --name", request.Name, t.actorSite)
	}
	if errcode.Get(err) != errcode.NotFound {
		return publisher, err
	}
	var publisherCount uint64
	if value, found, err := t.Get([]byte(publisherCountKey)); err != nil {
		return nil, err
	} else if found {
		publisherCount = binary.BigEndian.Uint64(value)
	}
	publisher = &pb.Publisher{
		Id: publisherCount + 1, Site: t.actorSite, Name: request.Name, Owner: owner.Address,
		Shard: uint32(publisherCount % uint64(t.registry.IndexShardCount)),
	}
	if err := t.Set([]byte(publisherCountKey), binary.BigEndian.AppendUint64(nil, publisher.Id)); err != nil {
		return nil, err
	}
	return publisher, kv.SetMessage(t, getMemberKey(publisherPrefix, t.actorSite, request.Name), publisher)
}
