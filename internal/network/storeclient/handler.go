package storeclient

import (
	"io"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// maxRequestSize fits MaxRangeCount ranges of 14 bytes and the longest path.
const maxRequestSize = 1 << 20

// ReadRequest decodes the body of one of this package's requests.
func ReadRequest(writer http.ResponseWriter, request *http.Request, message proto.Message) error {
	encoded, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestSize))
	if err == nil {
		err = proto.Unmarshal(encoded, message)
	}
	if err != nil {
		return errcode.New(errcode.Invalid, "decode the request for %s: %w", request.URL.Path, err)
	}
	return nil
}

// WriteResponse answers one of this package's requests with message.
func WriteResponse(writer http.ResponseWriter, message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	_, err = writer.Write(encoded)
	return err
}

// ParsePathNumbers returns the named decimal wildcards of the path of one of this package's requests.
func ParsePathNumbers(request *http.Request, names ...string) ([]uint64, error) {
	numbers := make([]uint64, len(names))
	for index, name := range names {
		var err error
		if numbers[index], err = strconv.ParseUint(request.PathValue(name), 10, 64); err != nil {
			return nil, errcode.New(errcode.Invalid, "%s %q is not a 64-bit decimal number", name, request.PathValue(name))
		}
	}
	return numbers, nil
}
