"""A measurement whose weight halves at a fixed interval, without a timer."""


class DecayingValue:
    def __init__(self, half_life: float) -> None:
        self._half_life = half_life
        self._value = 0.0
        self._set_at = 0.0

    def get_value(self, now: float) -> float:
        if not self._value:
            return 0.0
        return float(self._value * 0.5 ** ((now - self._set_at) / self._half_life))

    def set_value(self, value: float, now: float) -> None:
        self._value = value
        self._set_at = now
