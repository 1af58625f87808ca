// Incremental parsing of one HTTP message with Beast's basic_parser, which performs no I/O.
// Include this header from implementation files only: Beast is slow to compile.
#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <new>
#include <string>

#include "api/http/http_message.h"

namespace epochgraph {

// Stores the message in an HttpRequest; of a response, only the headers and the body.
template <bool IsRequest>
class HttpParser final : public boost::beast::http::basic_parser<IsRequest> {
 public:
  using ErrorValue = boost::beast::error_code;

  // Clears `message`, which outlives the parser, and reuses its buffers.
  explicit HttpParser(HttpRequest& message) : message_(message) {
    message_.header_lines.clear();
    message_.body.clear();
  }

  // Returns the number of bytes consumed. Stops after the headers and at the end of the message.
  std::size_t parse_bytes(std::string_view input, ErrorValue& error) {
    const std::size_t size = this->put(boost::asio::buffer(input.data(), input.size()), error);
    if (error == boost::beast::http::error::need_more) error = {};
    return size;
  }

  // The rest of the body is parsed but not stored.
  void discard_body() {
    is_discarding_body_ = true;
    std::string().swap(message_.body);
  }

  int get_status() const { return status_; }
  bool is_version_1_0() const { return version_ == 10; }
  bool is_continue_expected() const { return is_continue_expected_; }
  bool has_transfer_encoding() const { return has_transfer_encoding_; }

 private:
  using Text = boost::beast::string_view;
  using Field = boost::beast::http::field;

  void on_request_impl(boost::beast::http::verb /*verb*/, Text method, Text target, int version,
                       ErrorValue& /*error*/) override {
    version_ = version;
    message_.method.assign(method.data(), method.size());
    // The absolute form, which proxies send, starts with a scheme and an authority.
    if (const std::size_t index = target.find("://"); target[0] != '/' && index != Text::npos) {
      target.remove_prefix(std::min(target.find_first_of("/?", index + 3), target.size()));
    }
    const std::size_t path_size = std::min(target.find('?'), target.size());
    message_.path.assign(target.data(), path_size);
    target.remove_prefix(std::min(path_size + 1, target.size()));
    message_.query.assign(target.data(), target.size());
  }
  void on_response_impl(int status, Text /*reason*/, int version, ErrorValue& /*error*/) override {
    status_ = status;
    version_ = version;
  }
  void on_field_impl(Field field, Text name, Text value, ErrorValue& /*error*/) override {
    if (has_all_headers_) return;  // A trailer.
    if (field == Field::expect)
      is_continue_expected_ = boost::beast::iequals(value, "100-continue");
    if (field == Field::transfer_encoding) has_transfer_encoding_ = true;
    std::string& lines = message_.header_lines;
    lines.append(name.data(), name.size()).push_back(':');
    lines.append(value.data(), value.size()).push_back('\n');
  }
  void on_header_impl(ErrorValue& /*error*/) override { has_all_headers_ = true; }
  // A declared length is only a claim, so the body grows as it arrives.
  void on_body_init_impl(const boost::optional<std::uint64_t>& /*size*/,
                         ErrorValue& /*error*/) override {}
  std::size_t on_body_impl(Text bytes, ErrorValue& error) override {
    try {
      if (!is_discarding_body_) message_.body.append(bytes.data(), bytes.size());
    } catch (const std::bad_alloc&) {
      error = boost::beast::http::error::bad_alloc;
    }
    return bytes.size();
  }
  void on_chunk_header_impl(std::uint64_t /*size*/, Text /*extensions*/,
                            ErrorValue& /*error*/) override {}
  std::size_t on_chunk_body_impl(std::uint64_t /*remaining*/, Text bytes,
                                 ErrorValue& error) override {
    return on_body_impl(bytes, error);
  }
  void on_finish_impl(ErrorValue& /*error*/) override {}

  HttpRequest& message_;
  int status_ = 0;
  int version_ = 11;
  bool has_all_headers_ = false;
  bool is_discarding_body_ = false;
  bool is_continue_expected_ = false;
  bool has_transfer_encoding_ = false;
};

}  // namespace epochgraph
