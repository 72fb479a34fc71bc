package wan

import (
	"bufio"
	"bytes"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/network/transport"
)

// IsCoreTunnel reports whether the TLS ClientHello that reader starts with asks a core to relay a connection.
// The list of protocols is not encrypted.
func IsCoreTunnel(reader *bufio.Reader) bool {
	const recordHeaderSize, handshakeRecordType = 5, 22
	header, err := reader.Peek(recordHeaderSize)
	if err != nil || header[0] != handshakeRecordType {
		return false
	}
	record, _ := reader.Peek(min(recordHeaderSize+int(binary.BigEndian.Uint16(header[3:])), reader.Size()))
	return bytes.Contains(record, []byte(transport.ProtocolTunnel))
}
