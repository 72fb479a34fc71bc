//go:build !linux

package directoryid

import "github.com/fedstore/fedstore/internal/base/pb"

func readIdentity(string) *pb.DirectoryIdentity { return nil }
