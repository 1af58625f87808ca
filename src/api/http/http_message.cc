#include "api/http/http_message.h"

#include <absl/strings/ascii.h>
#include <strings.h>

#include <charconv>

#include "base/json_writer.h"

namespace epochgraph {

std::optional<std::string_view> HttpRequest::find_header(std::string_view name) const {
  for (std::string_view lines = header_lines; !lines.empty();) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    if (line.size() > name.size() && line[name.size()] == ':' &&
        strncasecmp(line.data(), name.data(), name.size()) == 0) {
      return line.substr(name.size() + 1);
    }
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
  }
  return std::nullopt;
}

JsonWriter& write_error_field(JsonWriter& writer, const Error& error) {
  writer.write_key("error").begin_object();
  writer.write_key("code").write_string(get_error_name(error.code));
  writer.write_key("message").write_string(error.message);
  writer.write_key("retryable").write_bool(is_retryable(error.code));
  for (const ErrorField& field : error.fields)
    writer.write_key(field.name).write_integer(field.value);
  return writer.end_object();
}

HttpResponse make_error_response(const Error& error) {
  HttpResponse response{.status = get_http_status(error.code)};
  JsonWriter writer(response.body);
  write_error_field(writer.begin_object(), error).end_object();
  if (error.code == ErrorCode::kThrottled) response.headers.emplace_back("Retry-After", "1");
  if (error.code == ErrorCode::kUnauthenticated) {
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  }
  return response;
}

Result<std::string> decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    auto byte = static_cast<unsigned char>(text[index]);
    if (byte == '%') {
      const char* digits = text.data() + index + 1;
      if (index + 2 >= text.size() ||
          std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) {
        return make_error(ErrorCode::kInvalidRequest,
                          "a % in the URL must be followed by two hexadecimal digits");
      }
      index += 2;
    }
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

Result<HttpFields> parse_query_string(std::string_view query) {
  HttpFields fields;
  while (!query.empty()) {
    std::string field(query.substr(0, query.find('&')));
    query.remove_prefix(std::min(field.size() + 1, query.size()));
    if (field.empty()) continue;
    std::replace(field.begin(), field.end(), '+', ' ');
    const std::size_t name_size = std::min(field.find('='), field.size());
    Result<std::string> name = decode_percent_escapes(field.substr(0, name_size));
    Result<std::string> value =
        decode_percent_escapes(field.substr(std::min(name_size + 1, field.size())));
    RETURN_IF_ERROR(name);
    RETURN_IF_ERROR(value);
    fields.emplace_back(*std::move(name), *std::move(value));
  }
  return fields;
}

std::string encode_percent_escapes(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || std::string_view("-._~").find(character) != text.npos) {
      encoded.push_back(character);
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

}  // namespace epochgraph
