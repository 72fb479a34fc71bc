package usagestate

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// FindExcess describes the quota that stripes would exceed, or returns "". They belong to the collection of owner,
// which may be nil. A late reservation counts for the owner that was recorded after it. exempt are existing stripes of any
// owner, which do not count.
func FindExcess(reader kv.Reader, table *keyspace.SiteTable, owner *pb.CollectionOwner, stripes, exempt []*pb.Stripe) (string, error) {
	if owner == nil {
		return "", nil
	}
	usage, err := GetCollectionUsage(reader, owner.CollectionId)
	if err != nil {
		return "", err
	}
	var addedBytes uint64
	for _, stripe := range stripes {
		storedBytes, err := placement.GetStoredBytes(stripe)
		if err != nil {
			return "", err
		}
		addedBytes += storedBytes
	}
	user := owner.Owner
	if usage.AccessIndex >= owner.AccessIndex && usage.Owner != "" {
		user = usage.Owner
	}
	exemptBytes, err := sumBytesByAccount(reader, exempt)
	if err != nil {
		return "", err
	}
	for _, name := range []string{user, getSite(user)} {
		row, err := GetRow(reader, table, name)
		if err != nil {
			return "", err
		}
		row.StoredBytes -= min(row.StoredBytes, exemptBytes[name])
		// The reservation also records a transfer.
		if usage.Owner != name && (IsUser(name) || getSite(usage.Owner) != name) {
			row.StoredBytes += usage.StoredBytes
		}
		if row.QuotaBytes != nil && row.StoredBytes+addedBytes > *row.QuotaBytes {
			return describeExcess(row, addedBytes), nil
		}
	}
	return "", nil
}

// sumBytesByAccount returns what stripes contribute to the accounts of users and sites.
func sumBytesByAccount(reader kv.Reader, stripes []*pb.Stripe) (map[string]uint64, error) {
	if len(stripes) == 0 {
		return nil, nil
	}
	header, err := getHeader(reader)
	if err != nil {
		return nil, err
	}
	bytesByAccount := map[string]uint64{}
	for _, stripe := range stripes {
		usage, usageErr := GetCollectionUsage(reader, stripe.CollectionId)
		storedBytes, err := placement.GetStoredBytes(stripe)
		if err = errors.Join(usageErr, err); err != nil {
			return nil, err
		}
		if !isUncounted(header, stripe.Id) {
			bytesByAccount[usage.Owner] += storedBytes
			bytesByAccount[getSite(usage.Owner)] += storedBytes
		}
	}
	return bytesByAccount, nil
}

func describeExcess(row *pb.UsageRow, addedBytes uint64) string {
	subject, remedy := "site", "ask its administrator to raise its pledge or its quota"
	if IsUser(row.Name) {
		subject, remedy = "user", "ask the administrator of "+getSite(row.Name)+" to raise the quota"
	}
	return fmt.Sprintf("%s %s has a quota of %s and stores %s, so %s more do not fit; 'fedstore usage' shows both: %s, or "+
		"release copies and wait for their deletion", subject, row.Name, humanize.IBytes(row.GetQuotaBytes()),
		humanize.IBytes(row.StoredBytes), humanize.IBytes(addedBytes), remedy)
}

// AdmitReservation rejects the new stripes of command if they exceed a quota. Otherwise it counts them, and so must
// follow every other check. A compaction is never rejected.
func AdmitReservation(t *keyspace.Transaction, command *pb.ReserveStripesCommand, stripes, exempt []*pb.Stripe) (err error) {
	var excess string
	if owner := command.Owner; owner != nil {
		if err = validateOwner(owner); err == nil && command.Purpose != pb.SessionPurpose_SESSION_PURPOSE_COMPACTION {
			excess, err = FindExcess(t.Tx, t.Table, owner, stripes, exempt)
		}
		if err == nil && excess != "" && !command.MayExceedQuota {
			return errcode.New(errcode.Placement, "%s", excess)
		}
		if err == nil {
			err = setOwner(t, owner)
		}
	}
	for i := 0; i < len(stripes) && err == nil; i++ {
		if err = AddStripe(t, stripes[i], 1); err == nil && excess != "" {
			err = t.SetValue(encodeKey(kindExcess, stripes[i].Id), []byte(excess))
		}
	}
	return err
}

// GetExcess returns the result of FindExcess for a stripe that was reserved in spite of it, or "".
func GetExcess(reader kv.Reader, stripeID uint64) (string, error) {
	excess, _, err := reader.Get(encodeKey(kindExcess, stripeID))
	return string(excess), err
}

// RemoveStripe precedes the deletion of stripe.
func RemoveStripe(t *keyspace.Transaction, stripe *pb.Stripe) error {
	if t.Entry.Version < version.V4 {
		return nil
	}
	excess, err := GetExcess(t.Tx, stripe.Id)
	if excess != "" {
		err = t.DeleteKey(encodeKey(kindExcess, stripe.Id))
	}
	if err != nil {
		return err
	}
	return AddStripe(t, stripe, -1)
}
