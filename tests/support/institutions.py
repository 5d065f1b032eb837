"""Creates an institution under a root authority."""

import msgspec

from topicring.trust.admission import accept_admission, admit_institution, request_admission


def create_institution(authority, directory, name, **limits):
    request, _ = request_admission(directory, name)
    admission, _ = admit_institution(authority, name, request.encode(), **limits)
    return accept_admission(directory, msgspec.json.encode(admission))
