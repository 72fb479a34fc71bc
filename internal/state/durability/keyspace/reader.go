package keyspace

import (
	"fmt"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// GetFormatVersion returns the version of the key space and of the commands under federationVersion.
func GetFormatVersion(federationVersion uint32) uint32 { return 1 + version.Decode(federationVersion) }

// SiteTable is the view of sites, stores and disks that LoadSiteTable returns.
type SiteTable = placement.Table

// GetHeader returns the counters of the key space. It fails if the format is newer than this build.
func GetHeader(reader kv.Reader) (*pb.DurabilityHeader, error) {
	header := &pb.DurabilityHeader{}
	if _, err := kv.GetMessage(reader, EncodeKey(PrefixHeader), header); err != nil {
		return nil, err
	}
	if supported := GetFormatVersion(version.Supported); header.FormatVersion > supported {
		return nil, fmt.Errorf("durability state has format version %d; this build supports up to %d", header.FormatVersion, supported)
	}
	return header, nil
}

// LoadSiteTable returns a private copy of the site table.
func LoadSiteTable(reader kv.Reader) (*SiteTable, error) {
	header, err := GetHeader(reader)
	if err != nil {
		return nil, err
	}
	sites := make([]*pb.StorageSite, len(header.SiteIds))
	for i, siteID := range header.SiteIds {
		sites[i] = &pb.StorageSite{}
		if _, err := kv.GetMessage(reader, EncodeKey(PrefixSite, uint64(siteID)), sites[i]); err != nil {
			return nil, err
		}
	}
	table := placement.NewTable(sites)
	table.IsFenced, table.Usages = header.FormatVersion >= GetFormatVersion(version.V3), header.LayoutUsages
	table.HasV4Rules = header.FormatVersion >= GetFormatVersion(version.V4)
	return table, nil
}
