package keyspace

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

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
func LoadSiteTable(reader kv.Reader) (*SiteTable, error) { return loadSiteTable(reader, decodeSite) }

// SharedSites keeps the decoded sites of the last table that it has loaded. It is not safe for concurrent use.
type SharedSites struct{ sites map[uint32]decodedSite }

type decodedSite struct {
	value []byte
	site  *pb.StorageSite
}

// LoadTable returns a table that nobody may modify. It decodes only the sites that have changed.
func (s *SharedSites) LoadTable(reader kv.Reader) (*SiteTable, error) {
	previous := s.sites
	s.sites = make(map[uint32]decodedSite, len(previous))
	return loadSiteTable(reader, func(siteID uint32, value []byte) (_ *pb.StorageSite, err error) {
		decoded, found := previous[siteID]
		if !found || !bytes.Equal(decoded.value, value) {
			decoded.value = value
			if decoded.site, err = decodeSite(siteID, value); err != nil {
				return nil, err
			}
		}
		s.sites[siteID] = decoded
		return decoded.site, nil
	})
}

func decodeSite(siteID uint32, value []byte) (*pb.StorageSite, error) {
	site := &pb.StorageSite{}
	if err := proto.Unmarshal(value, site); err != nil {
		return nil, fmt.Errorf("decode site %d: %w", siteID, err)
	}
	return site, nil
}

func loadSiteTable(reader kv.Reader, decode func(siteID uint32, value []byte) (*pb.StorageSite, error)) (*SiteTable, error) {
	header, err := GetHeader(reader)
	if err != nil {
		return nil, err
	}
	sites := make([]*pb.StorageSite, len(header.SiteIds))
	for i, siteID := range header.SiteIds {
		value, _, err := reader.Get(EncodeKey(PrefixSite, uint64(siteID)))
		if err != nil {
			return nil, err
		}
		if sites[i], err = decode(siteID, value); err != nil {
			return nil, err
		}
	}
	table := placement.NewTable(sites)
	table.IsFenced, table.Usages = header.FormatVersion >= GetFormatVersion(version.V3), header.LayoutUsages
	table.HasV4Rules = header.FormatVersion >= GetFormatVersion(version.V4)
	return table, nil
}
